# Whole clusters in simulated time

**Problem.** 592 tests ran real processes on the wall clock, and took 65% of the suite's processor time. A leader that is 20 ms late is
replaced, so a crowded machine caused elections at moments that nobody could repeat. CI refused two of five submissions, each for one such test.

**Choice.** The suite runs those tests, unchanged, on a small Linux in memory (`internal/lab/sim/simos`). It sits below Go's package `syscall`,
on [the seeded runtime](storage-simulator.md). Each test runs on three fixed seeds, and on the third its members pause at random.

**Result.** About 410 tests moved. A failure replays from its seed. The pauses found one bug, five tests with a hidden assumption about timing, and
several waits that begin again with each leader.

## Where to put the seam

| option | the product | what runs | a new system call |
|---|---|---|---|
| A prototype rewrote the source before each build. | 20 files edited by a script | Stand-ins for the sockets of the frontend and the client, with one loop. 372 of 460 tests passed. | It hangs, or is not noticed. |
| The same, with tagged twins of those files. Not built. | About ten twins, to be kept in step through a redesign of the sockets | The same. | It needs a lint rule. |
| **Hook `syscall.RawSyscall6` and the network poller.** | One twin: `machine.PaceCollector` | All that ships: `recvmmsg`, the BPF program, the timerfd, `exec.Command`, signals and `main`. | It ends the scene, with its number and a stack. |

The last has about 1,900 lines, against the prototype's 800. Its price is 35 more edits of Go's standard library, and some `go:linkname`.
A new release of Go that rewrites one of the quoted lines fails the build, and names it.

Every seeded build has these edits, and an environment variable turns them on. So the scenes share their compiled dependencies with the other simulators.

## What went wrong on the way

- **`fcntl` goes round package `syscall`.** `os.NewFile` asked the real kernel about the client's timerfd, took it for a blocking file, and the client never retried.
  Four tests hung, and I first suspected the client's search for keys.
- **The seeded runtime hashed all pointers alike,** so that no map's order depends on addresses. Go splits a map's table at about 1,000 keys, and
  with equal hashes it splits until memory runs out. Each object now gets a byte that counts allocations, and its pointers hash by that.
- **A collection wakes its caller a varying number of times,** and each wake-up draws from the seeded stream. So the stream is put back afterwards. Collections begin
  after a count of allocated bytes, since they empty pools, and a new map draws a number too.
- **One of 20 scenes did not replay exactly.** In a trace of its system calls, 3 runs of 28 differed from the rest. That count of allocations included the runtime's caches
  of type assertions and of sudogs, which fill by chance. With those left out, 20 runs of 20 agreed, also in the bytes allocated.
- **Three runs in 96 left their seed just after a collection.** We blamed finalizers, then pools and weak caches, and for a while shortened the test of replays so that it ended before
  the first collection. A log of every allocation's stack for 100 ms after each collection showed the cause at once: all three parted at the work gate's question of how many
  goroutines are runnable. The answer counted the runtime's own, which a collection wakes by the real clock. Now it counts only the scene's, and 200 runs of 200 agreed.
- **Package-level variables are shared.** Seven must differ, among them the environment and the log. Go's scheduler exchanges them when it turns to another process.
  That took 60 lines, and no edit of the product.
- **Errors would have made tests vacuous.** `Node.Usage` counts what it cannot read as zero, so a bound on memory would always hold. Whatever is missing therefore ends the scene,
  and a scene that skips itself fails.

## Cost

These are processor seconds on a 32-core VM whose load average was 100 to 800, so they are high, and rough.

| | prototype | this |
|---|---|---|
| About 220 tests that both ran, on seed 1. The prototype was timed on another day. | 315 | 553 |
| All, about 410, on one seed. Three such passes: | | 1,219, 1,069 and 859 |

The profile is flat: TLS, JSON and the parsing of command lines lead it, and package `simos` is about 1%. Each simulated host has four cores, and so three loops, where the prototype had one.
**Three seeds therefore cost 65 to 90% of the processor time of one real run,** which was about 4,100 s for 364 of them. I had expected less. The gain for the schedule is that they never wait,
and can run at the lowest priority, in the time that the real tests leave idle.

Callers that run flat out make the simulation slower than real time, since each round trip takes only 300 µs: three such tests passed 90 s. They stay real, where they also meet true concurrency.

## What the pauses found

| test | cause | outcome |
|---|---|---|
| `TestCommandsConvertManyPagesThroughAFailure` | [A bug](bugs/convert-blames-another-run.md). | Fixed. |
| `TestAStorageNodeThatCannotReachTheLeaderReportsThroughAFollower`, `TestARevokedStorageNodeIsNotCalled` | They assumed that no pause comes at one moment. | [Mended](replaced-tests.md#scenes-in-simulated-time). |
| `TestDrainBegunJustAfterAnotherNodeDied` | A leader that took over without a handoff does not know that the drain began after the death. So the drain waits for `repair_wait`, and not 18 s. | Steady. |
| `TestOneKeysVersionsAreNotSplitForEver` | A range stayed unrepaired for 100 s, with a new leader about every 5 s. | Steady. |
| `TestTheClusterResolvesLocksBeforeItCollects`, `TestAnAbandonedLockHoldsBackTheGCUntilItIsResolved` | With such short terms, garbage was not collected beside a dead node, and `status` named no old lock, for two minutes. | Steady. |
| `TestALeaderThatReachesNoKeeperRenewsTheRollThroughTheOtherMembers` | It counts renewals within one term. | Steady. |
| `TestAFalseRouteDestroysNothingAndCanBePurged`, `TestAReplicaCannotChangeARouteOnItsOwnWord` | They passed, but took up to 112 and 37 s, against 16 and 13 s without pauses. I did not find which wait grew. | Steady. |
| `TestARestoreStartsAboveTheIDOfANodeThatCameWhileTheKeepersWereAway` | A storage node logs one failure in 60. If that is an election, the lasting reason goes unsaid for minutes. | Steady. |
| `TestARevokedCertificateLosesItsConnectionsAndStaysRefused`, `TestAGatewayOrRelayStartsWithOneHonestMember`, `TestASecuredGroupIsRecoveredByAnAdminOnly` | They assumed a node's ID, or that a roll is made at once. | Mended. |

*Steady* means `//suite:steady`: no pauses. Those waits cost time and no right answer, but **repair and garbage collection can starve while leaders change every few seconds.** That is not fixed.

Pauses that come in spells, with calm between them, would have let those tests pass without a mark. I kept the harsher rule, since spells would leave most moments of a long scene without an election.

## Fixes that were undone

A model that wrote neither the simulation nor these tests undid the main check of each fix by hand, and ran the bug's scene through the suite. It undid several in each build,
and read each failure. All 15 scenes failed on all three seeds, each for its own bug.

| bug | what was undone | how its scene failed |
|---|---|---|
| [only-voter-copied](bugs/only-voter-copied.md) | An only voter waits for `recover`. | The copy gave an ID beside the original. |
| [misdelivery](bugs/misdelivery.md) | Each recipient has its own replay window. | Two members had no leader for 30 s. |
| [fast-clock](bugs/fast-clock.md) | The nodes time a rebuild's wait too. | An acknowledged write was lost. |
| [router-cluster](bugs/router-cluster.md) | A Router checks the cluster's ID. | A write went to another cluster. |
| [gc-repeated-commit](bugs/gc-repeated-commit.md) | Below the horizon, an outcome is unknown. | A committed transfer was told to run again. |
| [reverse-scan](bugs/reverse-scan.md) | A range must hold the scan's upper bound. | A scan left out a range. |
| [timestamp-zero](bugs/timestamp-zero.md) | The timestamp 0 is refused. | A committed key did not exist. |
| [cached-lost-outcome](bugs/cached-lost-outcome.md) | A node has an abandoned transaction ended. | A request stayed refused for two minutes. It did so in a build with this edit alone, too. |
| [deleted-directory-counts-as-sound](bugs/deleted-directory-counts-as-sound.md) | A sync checks the file's name. | The node did not stop. |
| [unsaved-hold-is-shown](bugs/unsaved-hold-is-shown.md) | A list waits for the roll. | The hold was shown. |
| [lock-lives-as-long-as-begin-waited](bugs/lock-lives-as-long-as-begin-waited.md) | A lock's age counts from its timestamp's arrival. | The lock was to live for 5 s. |
| [http-dot-key](bugs/http-dot-key.md) | Dots in a key are escaped. | The key "." got the first range. |
| [http-old-route](bugs/http-old-route.md) | HTTP's routes are checked as lookups are. | It gave a route from before a split. |
| [remove-unrouted](bugs/remove-unrouted.md) | A removal is not final while routes are missing. | The only copies of a write were refused for good. |
| [displaced-notary](bugs/displaced-notary.md) | Only a stand-in displaces a node. | A key read as its old value. |

The scenes of [retired-witness](bugs/retired-witness.md) and [tombstone-returns](bugs/tombstone-returns.md), which run on real processes at level 1, failed too, with both fixes undone in one build.

**Three scenes passed without their fixes.** The simulation is not the cause: with the same edits, they also pass at 34cd99f6 on real processes. Later safeguards probably make up for these fixes. A smaller test catches each edit.

| bug | the scene that passes | the test that fails |
|---|---|---|
| [old-generation-ids](bugs/old-generation-ids.md) | `TestTwoGroupsAfterRecoverShareNoID` | `TestALeaderKeepsClearOfAnotherGenerationsIDs` |
| [manifest-hole](bugs/manifest-hole.md) | `TestAFlippedBitInTheManifestGivesNoOldValue` | `TestNoDamagedFileGivesOldDataOrDestroysATable` |
| [unnamed-nodes-return](bugs/unnamed-nodes-return.md) | `TestNodesThatWereGivenUpUnnamedStayGivenUpAfterARestore` | `TestAMusterAccusesExactlyTheOlderNodesThatItLeavesOut` |

## What is left

- A change to the product changes what each seed does. So a scene that fails on a few seeds in a hundred can still fail a later commit, though it then fails every time. `-fresh` looks for those.
  Three passes on further seeds with pauses, of 406 scenes each, had two such failures, both dealt with above.
- About 50 tests need a build at format level 1 or of an old release, and stay real.
- Mutants that scenes catch run on real processes.
