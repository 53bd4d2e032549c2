# only-voter-copied: two copies of an only voter both lead

**Status:** open. No fix can reach all of it, and two for a part are left to try.

**How it showed.** In the simulator, the disk of a group of one was copied to a second machine. Both led,
and the copy began below IDs that the original had confirmed.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A group of one needs nobody else's word to lead.

**Why no fix can reach all of it.** The copy sees just what it would see if the member had been stopped and
moved to a new machine. The original sees nothing at all. Each must serve in the harmless case, and
neither has another voter to ask. Run three members, or stop the original before a copy starts.

**What is left to try.** An audit of the open bugs found that this holds only for an exact copy that cannot reach the original.

- The copy's disk lists the original's address. An only voter could call its own listed address before it leads, and stop if another process answers.
- It could store its machine's ID, and wait for an operator if that changes. Every move would then need one, as would a container whose ID changes at each start.

Neither was built. A cloned machine that is cut off defeats both.

**Tests.** `TestTwoCopiesOfAnOnlyVoterDoNotBothLead` in `internal/lab/sim/groupsim/undetectable_test.go`
is marked as expected to fail.
