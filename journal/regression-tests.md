# Whether each case's test reaches its case

**Summary.** Issues 11 and 12 ask for a regression test of each case, but a test that fails on
a3ea655 can pass today without ever meeting the safeguard that it is named for. We read each test
against its case, and ran the doubtful ones with that safeguard removed. Two tests, one mutant and
one control were hollow, three things had no guard at all, and all of those are mended.

## The cases

The last column says how we know that the test reaches its case.

- *Mutant*: the suite has a mutant that this test must catch.
- *Tried*: we removed the safeguard by hand for this audit, and the test failed.
- *Asserted*: the test fails unless it sees the refusal, or the state, that the case is about.
- *Read*: we only read it.

Tests are in `internal/lab/checks/safety`, unless another package is named. We did not run them on
a3ea655 again, except for that of `Term.Confirm`.

| case | test | how we know |
|---|---|---|
| 11.1, a wiped member founds a rival | `TestAWipedMemberThatListsOnlyItselfFoundsNothing` | asserted |
| | `TestInitWaitsForEveryMemberAndFoundsOneClusterOnce` | asserted |
| 11.2, `recover` on two survivors | `TestRecoverOnBothSurvivors` | read; the two calls need not overlap |
| | `groupsim.TestOfTwoRecoveries…` | mutant |
| 11.3, a disk from just after a recovery | `TestOldDiskFromJustAfterARecover` | read |
| | `groupsim.TestADiskFromJustAfter…` | mutant |
| | `store.TestOldDiskDoesNotChooseWhomToAsk` | mutant |
| 11.4, moved and moved back | `TestMemberMovedAndMovedBack` | read |
| | `groupsim.TestAMarkerDoesNotVerify…` | mutant |
| | `TestStorageNodeMovedAndMovedBack` | **passes without the safeguard** |
| | `store.TestNodeThatMovedAndMovedBack…` (new) | mutant |
| 11.5, evidence that was never true at one time | `groupsim.TestEvidenceNeverExpires` | read; see [Still open](#still-open) |
| | `groupsim.TestALogThatAnEarlierProcess…` | mutant, now mended |
| 11.6, a hung node and its clone | `TestHungNodeAndItsCloneAreNotBothMajorities` | tried |
| | `TestHungNodeWakesUnderLoadAfterItsCloneHasStarted` | read; it depends on a race |
| | `store.TestSimulatorCatchesMutants` | mutant, of the fence |
| 11.7, an old vote from a copy | `TestRolledBackNodeIsGivenItsOldVoteByACopy` | **never gets as far as the copy** |
| | `store.TestCopyDoesNotGiveARolledBackNodeItsOldVote` (new) | mutant |
| 11.8, a live node is evicted | `TestLiveStorageNodeIsNotEvictedByAnotherProcess` | read; its clones do not need the refusal of a rival |
| | `TestNodeThatIsCutOffFromTheCoordinatorIsNotStoppedByAStaleClone` | tried |
| | `placement.TestIncarnationIsRefusedWhile…`, `placement.TestClaimingAnAddress…` | not examined |
| 11.9, routes go back | `placement.TestRoutesDoNotGoBackAfterFullDisksAndARestart` | asserted |
| 11.10, clocks | `TestOneWallClockDropsNoSafePointHold` | read |
| | `groupsim.TestOneMonotonicClockJumpsForward` | mutant |
| 11.11, ignored options | `kvapi.TestAssertionsAreChecked`, `TestAMemberHonoursOrRefusesEveryOption` | asserted |
| 11.12, `GetStore` after `restore` | `drill.TestClientGoKeepsANodeThatIsNewerThanTheBackup` | tried |
| 11.13, false claims of `status` | `drill.TestStatusPromisesNothingOnceTwo…` | asserted |
| | `drill.TestStatusNamesTheWaitAfterAPowerCut…` | asserted |
| | `drill.TestStatusSeesStorageNodesThatAreCutOff…` | asserted |
| | `drill.TestStatusSaysUnknownWhenOnly…` | asserted |
| | `drill.TestStatusPromisesNoRackWhileAMemberIsDead`, and the headline in `make browser` | asserted |
| | `drill.TestALearnerIsNotReady` | tried |
| 11, `Term.Confirm` | `member.TestConfirmRefusesASuccessorsGrant` (new) | mutant |
| 12.1, one certificate erases other nodes | `TestOneStoreCertificateErasesEveryOtherNode` | tried |
| | `store.TestOneNodesWordDeletesNothing` | mutant |
| 12.2, one false report | `TestOneReportEndsNoRouteAndDestroysNoSurvivor` | asserted |
| | `TestAFalseRouteDestroysNothingAndCanBePurged` | asserted |
| 12.3, one prewrite | `TestOnePrewriteKillsNoReplica` | asserted |
| 12.4, one gateway starves the others | `TestOneGatewayStarvesAllOthers` | tried |
| | `TestOneRelayCannotUseUpTheTimestamps`, `TestOneStoreCertificateCannotKeepOtherNodesFromJoining` | asserted |
| 12.5, one connection fills memory | `TestOneGatewayConnectionFillsAMembersMemory` | tried |
| 12.6, an invented timestamp | `TestAnInventedTimestampDoesNotMoveARecovery` | tried |
| 12.7, revocation | `TestARevokedCertificateLosesItsConnectionsAndStaysRefused` | asserted |
| 12, a member reboots beside a dead one | `TestAMemberRebootsWhileAnotherHasBeenDownForLong` | asserted |
| | `groupsim.TestAGroupOfThreeOutlastsReboots…` | asserted, with the 2 s |
| 12, a storage node reboots beside a dead one | `TestOneStorageNodeIsDeadAndAnotherRebootsCleanly` | asserted, without the 2 s |
| 12, the router outlives its members | `TestRouterOutlivesAllTheMembersThatItWasStartedWith` | tried |
| 12, a member with the new `--peers` | `TestAMemberThatWasDownDuringAChangeStartsWithTheNewPeers` | tried |
| 12, `member replace` is run again | `TestMemberReplaceCanBeRunAgainFromAnyStep` | tried |
| | `TestMemberReplaceOfALiveMemberCanBeRunAgain` (new) | asserted |

## What was mended

**The old disks of storage nodes (11.4 and 11.7).** The coordinator now remembers each node's last
stamp, and exposes an old disk as it starts. So both tests on real processes end before the
safeguard that their case needs when the coordinator has missed that stamp. We could have made the
real coordinator miss it, with a partition or a restore, but only weighed that: the test would still
not see whether a copy was offered. The new tests run whole storage nodes under a fake coordinator
that keeps no stamps, and fail if the disk is exposed early. The old tests stay.

**Two leaders under one fence.** Nothing within the assumptions reaches that stop, so it had no
test. A forged message would have reached it, but would not show that two real leaders ever send
one. `TestTwoLeadersUnderOneFenceBothStop` puts back two machines with their memory while the leader
is paused, and they elect a second leader in its term.

**`Term.Confirm`.** Its test called a helper that a3ea655 does not have. The new test goes through
`Confirm` and a real frontend. With a3ea655's names for things, it failed there in 25 of 25 runs,
and only with a context that had ended.

**The mutant keep-old-evidence** stopped any group from being founded, so its test failed in its
setup. It now leaves founding alone, and the scenario shows diverging entries.

**The independent check's rollback of every machine** must make a register go back. Each register's
own client writes before it reads, so only a stray read at a former leader could see the old value.
Writes now wait for a read after the rollback. They also wait around the snapshot, because a write
with an unknown outcome may take effect at any later time, and so would excuse its value. The judges
are unchanged.

| runs in which the control planted nothing | before | after |
|---|---|---|
| with the stray reads a hundred times rarer | 8 of 8 | 0 of 8 |
| as it is | not measured | 0 of 6 |

## Wrong guesses

- That one safeguard stood between a copy and an old vote. There are two, and a write is lost only
  without both. And the unit test that was thought to cover the first could not tell the rule for a
  young voter from the general one, so that rule has its own test now.
- That `TestALearnerIsNotReady` and the test of 11.12 would be hollow, since neither sees the
  request that matters. Each failed in 3 of 3 runs without its safeguard.

## Still open

- No mutant of the rules of rejoining makes `TestEvidenceNeverExpires` break a promise. The rule at
  fault went with the first design, and only the model `old-five` restores it.
- The mutants of `TestEachMissingRuleIsCaught`, most of those in `store` and those in `placement`'s
  table count any failure as a catch. We read the failures of the first group once, and only
  keep-old-evidence failed in its setup.
- The rows that say "tried" have no mutant for that test, so they could go hollow unnoticed.
- Only `make check` holds a storage node's clean reboot to its 2 s.
