# only-voter-copied: two copies of an only voter both lead

**Status:** open. No fix is possible, for the reason below.

**How it showed.** In the simulator, the disk of a group of one was copied to a second machine. Both led,
and the copy began below IDs that the original had confirmed.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A group of one needs nobody else's word to lead.

**Why no fix can reach it.** The copy sees just what it would see if the member had been stopped and
moved to a new machine. The original sees nothing at all. Each must serve in the harmless case, and
neither has another voter to ask. Run three members, or stop the original before a copy starts.

**Tests.** `TestTwoCopiesOfAnOnlyVoterDoNotBothLead` in `internal/lab/sim/groupsim/undetectable_test.go`
is marked as expected to fail.
