# stale-voucher: a member that knew its disk to be old vouched for a recovery

**Status:** fixed. No release had the roll.

**How it showed.** On real processes, zones A and B confirmed a write and a rule while C was down. A was lost, and both of B's disks were put back. B's member had not rebooted,
so its rollback marker showed that its disk was stale. B and C recovered by themselves all the same, and the rule was gone. If B's node had rebooted, the key also had its old value.

**Found by** a second reader of [the argument](../double-failures.md#what-cannot-be-had) that this looks like a power cut. It does so only without the marker.

**Cause.** A majority of the members needed only most of the keepers. An empty disk did not count for that majority, but one that was known to be old did.

**Fix.** At first neither counted. Then the whole rule was [taken back](../double-failures.md#taken-back), since the same write was lost if the member had rebooted too.

**Tests.** `TestAMemberThatKnowsItsDiskIsOldVouchesForNoKeeper` and `TestAnOldDiskBesideALostZoneGivesNoWrongAnswer` in `internal/lab/checks/safety`, and `TestAMajorityOfTheMembersWaitsForASilentKeeper`.
