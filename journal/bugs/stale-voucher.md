# stale-voucher: a member that knew its disk to be old vouched for a recovery

**Status:** fixed. No release had the roll.

**How it showed.** On real processes, zones A and B confirmed a write and a rule while C was down. A was lost, and both of B's disks were put back. B's member had not rebooted,
so its rollback marker showed that its disk was stale. B and C recovered by themselves all the same, and the rule was gone. If B's node had rebooted, the key also had its old value.

**Found by** a second reader of [the argument](../double-failures.md#what-cannot-be-had) that this looks like a power cut. It does so only without the marker.

**Cause.** A majority of the members needs only most of the keepers. An empty disk did not count for that majority, but one that was known to be old did.

**Fix.** Neither counts (`mayHaveItsLog` in `recovery/unattended.go`). Such survivors need as many keepers as a restore does.

**What is left.** A promise to a recovery marks any disk as stale, so a member that has made one counts again. Otherwise an interrupted recovery could not be repeated.
By reading, the fault could therefore recur if a recovery with enough keepers is interrupted after its promises, and the one sound keeper is then lost.

**Tests.** `TestAMemberThatKnowsItsDiskIsOldVouchesForNoKeeper` in `internal/lab/checks/safety`, and `TestWhichSurvivorsRecoverBesideASilentKeeper`, with a mutant.
