# A simulator that reaches the hard states

**Summary.** Eight safeguards of the consensus core could be removed together and still pass 2,000
seeds, because no simulated storm of faults ever recovered, restored, shrank to one voter, moved a
member or cloned one. We added storms that do all of that through the shipped recovery plan, and
gave every rule a mutant, which is a build with that rule edited out, and a named test that catches
it. The storms found four bugs in the new rules within their first 720 seeds, and a fifth in a
longer run.

The named tests are needed because random storms still missed 11 mutants, in 100 seeds each.
[Rejoining](rejoining.md) explains voter IDs, regrouping and rollback markers.

    go test ./internal/lab/sim/groupsim -run 'Storms$|Harsh|Churn' -v -seeds 100000 -timeout 0

`TestHardStorms` runs a quarter of `-seeds`, and each mode of `TestHarsh` a tenth. `-first` chooses
the first seed, and `-seed` replays one with a trace. A hard seed takes about 0.25 s of one core.

## The bugs

| bug | fix |
|---|---|
| Two recoveries both began, and both served. The members that were asked had empty or restored directories, so they belonged to no cluster, and neither waited for the other's promise. | Every member that answers the survey must promise, unless it is of another cluster. |
| The lowest ID that a recovered group may give out, its floor, went back, in 10 of the first 240 seeds. It was the log's IDs plus an allowance, so each recovery added its margin for good, and a later one from an older log started lower. | The floor depends on the time alone. |
| A founding stuck, and asked for `recover`, after only one disk was lost. A member had shown a founding log that was still on its way to its disk. | A member shows no log while it is adopting one. |
| A member exited, saying that it was of another cluster. Accepting a proposal had stored a term on a founding log that had lost, which made it look like a real cluster's. | The term is not stored on such a log. |
| A group stuck for good, and `recover` was refused, in seeds 1112 and 1148 of `TestHarsh/one`. The second of two voters had rebooted while its removal was uncommitted. It could not propose, so it never asked the other to resign. | If every member that stays is current, one that is being removed asks them to resign. |

## Groups that did not come back

A long run of the plain `TestStorms` at 7d11437 ended with "the group did not recover" in five of
its first 9,155 seeds, and a second run found three more by seed 10,302. No answer was wrong. All
eight had changed their members. `stuck_test.go` has a scenario for each cause.

| seeds | cause | what changed |
|---|---|---|
| 2340 | A bug. A leader of four committed the removal of a voter ID, and rebooted before the others learnt of that. By its log the two verified members were a majority of three, so it left them to elect a leader. They still counted by four, and never could. | They are left alone only if one of them can win by its own list and log (`canWin`). |
| 2977, 9154, 9627 | A bug. A wiped member and a newly added one were both empty, and each had a `--peers` that was right when it was given. They rejected each other's messages, and the regrouping needed both. | Empty members compare their lists only while they hear no member of a cluster. Otherwise that cluster's log judges each list. |
| 5041, 9012, 10249 | The documented wait. A group had shrunk from five, and lost its majority to reboots while a stopped, removed member was still in `--peers`. | The simulator's check. |
| 10302 | The same rule, for a member that was being added and had never been started. The documents did not mention this case. | The simulator's check, and [the documents](../docs/recovery.md#changing-members). |

Neither fix touches a rule in `spec/`, whose models let a member resign at any time, and do not
compare lists. The waits cannot be dropped: the members see just what they would see if two of five
had old disks, and the absent machine had the latest entries. The storm now does what the status
asks in those two cases alone, and then demands the same recovery
([the review](replaced-tests.md#the-end-of-a-plain-storm)).

The longer search that followed found a third bug, in seed 345 of `TestHarsh/one`. The statuses
asked for `meridian recover`, which was refused because "a majority" had verified disks. That
majority was one member, by the list on another's old disk. A verified voter now counts only towards
the lists of logs that are not behind its own. The latest verified log still counts all of them, so
a majority that can serve still stops the command.

Seeds 69894 and 70090 of `TestStorms` showed a fourth. A group of one crashed twice in a row between
a write and the move of its rollback marker. An unverified process does not move the marker at its
start, so that fell two stamps behind, and an intact disk counted as stale. Such a process's first
write now follows on from the marker's stamp (`Log.Resumed`, and `marker/no-resuming` in `spec/`).

| search | fixes that it had | seeds that failed | seeds that needed the operator's step |
|---|---|---|---|
| `TestStorms`, seeds 0 to 79,999 | the first two | 69894 and 70090, which now pass | 16 |
| `TestStorms`, seeds 80,000 to 99,999 | all four | none | 10 |
| `TestHardStorms`, `TestHarsh` and `TestChurn` at `-seeds 10000` | the first three | none | not counted |

No one search has yet covered all of these seeds with all four fixes.

## Staying within the assumptions

Most of the work went into simulating the operator, and not the faults. A storm that breaks an
assumption finds violations that prove nothing, and one that is too careful finds none.
`internal/lab/sim/groupsim/hard_test.go` states the limits. Three of our first failures were the
storm's own fault, and each shows a real limit:

- A member that moves back to an earlier machine *with its current disk* meets its old rollback
  marker, and counts as lost until it is admitted. That is safe, but it uses up the minority.
- Each attempt at recovery raises the generation to a later second. After several within one
  second, a restore that no storage node answers can choose a lower generation than the last.
- Empty members whose `--peers` differ stop one another. That was so even while the cluster had a
  leader, and is now so only while they hear none of its members.

Hard seeds 10,000 to 11,999 and 20,000 to 23,499 then ran with no violation, before the fifth fix.

## How often each rare state is reached

The test fails if one is never reached.

| state | seeds of the first 500 |
|---|---|
| a leader served after a regrouping | 331 |
| two voters regrouped without the demoted third | 19 |
| a current member gave up its voter ID | 382 |
| a member was told that its voter ID had been replaced | 156 |
| a member withdrew from a proposal that it had accepted | 124 |
| a leader replaced a voter's ID | 393 |
| a silent voter was demoted | 63 |
| the group shrank to one member | 40 |
| the group grew from one member to three voters | 15 |
| the group had six voters | 43 |
| two members stored different foundings | 101 |
| a founding was interrupted | 65 |
| a recovery began its generation | 181 |
| a recovery was overtaken | 118 |
| a recovery met a fault after its promise | 132 |
| the operator ran a recovery that a status advised | 50 |
| an only voter could not verify its disk | 28 |
| a member came back on the disk of an ended generation | 97 |
| a backup was restored on one member | 27 |
| a backup was restored on several members | 93 |
| a member moved back to a marker that matched a replaced voter ID | 70 |
| two copies of a member were current at once | 106 |
| a copy led while another had its address | 52 |
| a leader's steady clock jumped | 210 |

## The mutants

All but the last two share one build, in which the environment chooses the edit. Building is most of
a mutant's cost. In the last column, "a promise" means that the simulator's checker saw a wrong
timestamp, lost or diverging entries, or an answer where none may be given. "Liveness" means that
the group did not come back, or a member lost its vote for nothing. "The rule itself" means that the
test sees the step that the rule forbids, but no harm from it: such a test guards the code, and
leaves the need for the rule to the model in `spec/`.

| mutant | caught by | what breaks |
|---|---|---|
| not-highest-term | `TestRegroupingsThatOnlyOneMember…` | a promise |
| vote-before-disk | `TestHardStorms` | the rule itself |
| keep-old-evidence | `TestALogThatAnEarlierProcess…` | a promise |
| keep-held-replies | `TestRepliesThatWaitedForADisk…` | the rule itself |
| any-incarnation | `TestAProcessAnswersNoMessage…` | the rule itself |
| only-committed-voters | `TestAVoterWhosePromotion…` | a promise |
| open-before-applied | `TestHardStorms` | the rule itself |
| term-not-stored | `TestRegroupingsThatOnlyOneMember…` | a promise |
| term-not-awaited | `TestRegroupingsThatOnlyOneMember…` | a promise |
| term-before-regrouping | `TestVoterIDsThatOutlive…` | a promise |
| lone-voter-regroups | `TestLearnersCannotVerify…` | a promise |
| learners-not-asked | `TestADiskFromJustAfter…` | a promise |
| peers-not-asked | `TestADiskFromBeforeTheGroupGrew…` | liveness |
| marker-from-before-the-id | `TestAMarkerDoesNotVerify…` | a promise |
| marker-two-behind | `TestCrashesBeforeTheMarkerMoves…` | liveness |
| propose-behind-a-change | `TestNothingIsCommittedBehind…` | a promise |
| promotion-carried-over | `TestARegroupingDoesNotComplete…` | a promise |
| participants-not-asked | `TestARegroupingThatWasAbandoned…` | a promise |
| accept-twice | `TestAFreshVoterID…` | the rule itself |
| accept-before-resigning | `TestHardStorms` | the rule itself |
| not-unanimous | `TestHardStorms` | the rule itself |
| never-resign | `TestHardStorms` | liveness |
| removed-never-asks | `TestAGroupComesBackIfAMemberReboots…` | liveness |
| elect-by-the-best-log | `TestAGroupComesBackIfOnlyARebooted…` | liveness |
| elect-with-a-shorter-log | `TestAGroupComesBackIfTheMemberThatKnows…` | liveness |
| lists-always-compared | `TestEmptyMembersWithDifferentListsRegroup` | liveness |
| lists-never-compared | `TestEmptyMembersWithDifferentListsFound…` | the rule itself |
| never-superseded | `TestHardStorms` | liveness |
| superseded-by-the-past | `TestHardStorms` | liveness |
| outdated-admission | `TestAnAcceptorIgnores…` | the rule itself |
| admit-while-returning | `TestHardStorms` | the rule itself |
| copy-takes-the-place | `TestACopyThatCanOnly…` | liveness |
| lost-majority-regroups | `TestAMajorityWithoutState…` | a promise |
| demote-in-five | `TestAGroupOfFiveDemotes…` | the rule itself |
| demote-on-one-word | `TestAMemberThatOnlyTheLeader…` | liveness |
| believe-a-jump | `TestOneMonotonicClockJumps…` | a promise |
| found-without-the-others | `TestInitWritesNothing…` | the rule itself |
| founding-not-copied | `TestHardStorms` | liveness |
| evidence-before-disk | `TestAFoundingSurvives…` | liveness |
| rival-founding-founded | `TestAFoundingThatLost…` | liveness |
| promises-not-awaited | `TestOfTwoRecoveries…` | a promise |
| promise-not-durable | `TestAPromiseOutlasts…` | a promise |
| empty-need-not-promise | `TestEmptyMembersThatRecover…` | a promise |
| promise-not-stored | `TestAPromiseOutlasts…` | a promise |
| promise-after-another | `TestAMemberThatHasPromised…` | the rule itself |
| recover-when-overtaken | `TestAMemberThatHasPromised…` | the rule itself |
| same-generation-twice | `TestHardStorms` | a promise |
| rival-leads-on | `TestAnOnlyVoterStops…` | the rule itself |
| alive-by-an-old-list | `TestAnOldListOfVoters…` | liveness |
| id-floor-adds-up | `TestHardStorms` | a promise |
| confirm-any-fence | `member.TestASuccessorsGrant…` | the rule itself |
| stance-after-messages | `member.TestANewTermIsShown…` | the rule itself |

The old mutant no-abstain has no counterpart, because abstention is gone. Its place is taken by
"voting with an old disk" in `mutant_test.go`. We believe that keep-held-replies is redundant now,
since a restarted process never leads or stands for election in an old term, but no model shows
that, so the safeguard stays. Nothing within the assumptions reaches the stop for two leaders under
one fence, so [its scenario](regression-tests.md#what-was-mended) goes beyond them.

## A wrong guess

We expected the bugs to be in regrouping, which is the hard part. The first four were at the edges
that the model leaves out: members with no cluster yet, and arithmetic.
