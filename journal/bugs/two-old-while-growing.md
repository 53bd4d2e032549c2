# two-old-while-growing: two old disks of five lose commits while only three members vote

**Status:** fixed.

**How it showed.** In the simulator, two members were added to a group of three, and had yet to start.
Two of the voters committed IDs while the third was cut off. Their disks were put back, and all five
machines lost power. The group came back without the commit, although a group of five is meant to survive
two damaged members. The Spin model was told to expect this failure.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The two were a majority of the three that voted, so no other disk has the entry. The
regrouping takes the best of the logs that are left, and resumes at its IDs
(`internal/consensus/leadership/regroup.go`).

**Fix.** There is no regrouping on a list in which a majority of the voters is a minority of the members
(`enoughVoters`). The group waits, and its status asks for `meridian recover`, which says what may be lost
and starts above floors. The rule takes the place of the narrower one for an only voter, and so also mends
[only-voter-old-disk](only-voter-old-disk.md).

If the two disks are from before the new members were added, and those have never started, then no log
shows the growth. That is two old disks in a group of three, as in
[members-rolled-back](members-rolled-back.md).

**What failed.** Floors from the time alone would keep IDs from repeating, but would lose the other commits
in silence, such as a rule or a revoked certificate.

**Second reader.** The rule was checked by hand for one to seven members. It refuses no group of three or five
that is replacing one member, or one voter ID. But the model's `no-demotion-limit` no longer failed, since
the new rule guards that case too. And one storm in 700 fresh ones ended where the status asked for `recover`,
which refused to run. That is a form of [removal-no-election](removal-no-election.md).

**Cost.** Availability. A power cut while only three of five members vote now needs `meridian recover`, even
if every disk is intact. That state lasts for a few round trips once the new members run. Two tests and the
storms' endings demanded a regrouping there, and [were replaced](../replaced-tests.md). A member of release
0.1.0 that proposes a regrouping still follows the old rule.

**Tests.** `TestTwoOldDisksOfFiveLoseNothingWhileTheGroupGrows` in `internal/lab/sim/groupsim`, and the
mutant `few-voters-regroup`. In the model `group/two-old-while-growing` now holds, and
`group/no-few-voters-rule` fails without the rule.
