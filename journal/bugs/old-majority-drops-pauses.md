# old-majority-drops-pauses: a replaced majority forgot its pauses, and gave lower timestamps

**Status:** fixed.

**Found by** an independent check of time and recovery, by a model, on the real programs.

**How it showed.** Two members were cut off, one with a wall clock two minutes slow. Both were paused six times for 4 s, while `recover` ran on the third.
After the new group's first timestamp, they gave ones 16 s lower, for 6 s.

**Cause.** A recovery waits for the roll to run out in real time, but the old group stopped by the group's clock. That clock leaves a pause out until most wall
clocks confirm it, and `settleSkipped` drops up to 5 s that they do not. So each pause put the end off. The simulator then showed the same after a restart of
the old majority with slow clocks, which the manual had excused.

**Fix.** Each roll has a deadline on the monotonic clock, 30 s after the leader applied it, which is before any keeper can have it (`leadership/deadline.go`).
Followers are told what remains, and count it from their own message that the leader has answered. A process that has learnt no deadline must settle a roll
first. Rolls are renewed every 5 s of monotonic time too. The group's clock can still end a roll sooner, which covers a monotonic clock that stood still.

**Weighed and rejected.** A longer wait in `recover` cannot help, since pauses add up. Never dropping skipped time would make
[slow-clock-stops-timestamps](slow-clock-stops-timestamps.md) worse. Counting from when the roll is settled, or from when a follower hears of it, fails in Spin.

**Cost.** While most keepers are away and a member is too, a leader that has just restarted gives no timestamps. It used to give them for up to 30 s. The same
holds for the successor of a leader of 92fad4cc, during an upgrade. With the keepers there, such a leader waits for one roll. Messages and the horizon's record each have one more optional
field. A grant makes the same one comparison as before.

**Tests.** In `groupsim`, `TestAReplacedMajorityCountsItsPauses`, `TestAReplacedMajorityStaysSilentAfterARestartWithSlowClocks` and `TestReplacedMajorityStorms`,
of which 6 seeds of 40 failed on the old code. Three mutants in `internal/roll`, and `spec/deadline.pml`.
