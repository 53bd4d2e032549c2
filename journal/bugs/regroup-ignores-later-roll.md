# regroup-ignores-later-roll: members regrouped on a log that the keepers knew to be old, and lost a confirmed hold

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** One member was off during a `gc hold`. After a power cut the second had an empty disk, and the third an old one. The group served without the hold, and `status` said HEALTHY.

**Cause.** Regrouping compared only the members' logs. Keepers refused a roll only if it erased a rebuild, a removal or a revocation, as [was chosen earlier](overwritten-roll.md).

**Fix.** A leader that takes floors marks its log as unproven, and nothing is served or planned by such a log. It asks the keepers before it publishes (`internal/roll/proof.go`).
Each roll has a digest of the log's decisions. If a later roll has another digest than the log, the group waits for an operator, and `meridian recover` accepts the loss.

| other options | why not |
|---|---|
| Comparing positions | An old log passes the roll's as soon as it has another term. The unattended recovery had that flaw too (`resume/old-position`). |
| Letting keepers refuse the offer | Half of them settle a roll, and two halves need not overlap (`resume/no-overlap`). |
| An operator for any lost roll | One who finds only renewals lost can regain nothing. |

**A wrong turn.** The first digest included the notaries' seats. Those change by themselves, so a snapshot from a cluster's first seconds needed an operator. The leader now takes them back from the roll.

**Cost.** After a power cut, or an election among voters in doubt, timestamps wait for two calls to the keepers and two commits, and for 200 ms more beside a silent keeper.
They need over half of the keepers, where half used to do. With an even number, of which exactly half are lost, that takes a `node remove`. A member with a sound disk that returns to a group which waits
still gave up its log, until [a second fix](outdated-group-overwrites-sound-log.md).

**Tests.** `TestARegroupedLogThatLacksADecisionWaitsForAnOperator`, the other scenes in `groupsim/resume_test.go`, `TestResumeStorms`, their mutants, and `spec/resume.pml`.
