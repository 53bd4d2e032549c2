# only-voter-copied: two copies of an only voter both lead

**Status:** fixed.

**How it showed.** In the simulator, the disk of a group of one was copied to a second machine. Both led,
and the copy began below IDs that the original had confirmed. On real processes, a copy with the same `--peers` and another
`--listen` led after 0.3 s, and gave out timestamps, although it could reach the original.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A group of one needed nobody else's word to lead.

**Fix.** An only voter whose disk is not verified waits for `meridian recover` ([small-groups](../small-groups.md)).

**What failed.** Release 0.1.1 had the voter call its own listed address at each start, and exit if another process answered. That
missed a copy that was cut off, an original that was down at that moment, and a loopback address. This entry then argued that no fix
could exist, since a copy looks like a move, and each must serve. The second half was never forced. The call has been deleted.

**Cost.** A group of one needs a recovery after each reboot. A restart of its process needs nothing.

**Tests.** `TestTwoCopiesOfAnOnlyVoterDoNotBothLead` in `internal/lab/sim/groupsim`, with a mutant, and `TestACopyOfAnOnlyVoterGivesNothing`
in `internal/lab/checks/safety`. The model has `group/only-voter`, and `group/only-voter-copied` without the rule.
