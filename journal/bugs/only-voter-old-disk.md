# only-voter-old-disk: an only voter on an old disk regroups with empty learners

**Status:** fixed.

**How it showed.** In the simulator, `meridian recover` made one member the only voter, and it gave out
IDs. Its disk was put back, and it started beside two learners with empty disks. It led again, with IDs
below those that had been confirmed.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** An only voter whose disk was unverified was normally refused a regrouping. It was allowed one if
a learner had been wiped, which is the usual state just after a recovery.

**Fix.** Every listed member counts, whatever its disk holds. An only voter among three or more members waits
for `meridian recover` (`enoughVoters`). [two-old-while-growing](two-old-while-growing.md) is its sibling.

**Second reader.** `recover` is accepted whenever the rule refuses, since the only voter is then not verified.
Nothing was found.

**Cost.** Availability. If the only voter reboots before a second member has its vote, `meridian recover`
must be run again, though the disk may be intact. A restart without a reboot needs nothing.

**Tests.** `TestAnOnlyVoterOnAnOldDiskDoesNotRegroupWithEmptyLearners` in `internal/lab/sim/groupsim`. The
model's `group/lone-voter` now holds without supposing that learners have logs, and
`group/no-lone-voter-rule` fails without the rule.
