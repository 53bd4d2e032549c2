# Tuning numbers: which could go, and which are still fitted

Issue 15 complained of about 38 tuning numbers between a gateway and its answer, and hedging, pacing
and detours had since brought the count to 164. We removed or merged those that were needless or
duplicates, and tried to derive four others from what the process measures. The count fell only to
156, of which 49 are still fitted to our machines and networks, because no derived rule was shown to
be as good as the constant that it replaced.

The fixed spin of 500 µs, which the tables below call kept, was later [taken back](runs/after-the-rewrite.md)
in bd09fdc. That restores two fitted numbers, so the counts are now 158 and 51.

[every-core](every-core.md) and [af-xdp](af-xdp.md) later added ten, and removed none: `pollCost`, `maxRelayPollGap` and `leastPause` in `frontend`,
`busyMessages` and `returnShare` in `gateway`, and five sizes and periods in `xdp`.

**So this part of issue 15 is not met.** The numbers are now listed here, and those that depend on a
processor or a kernel are together in `internal/tso/udp`.

## The inventory

We counted by hand the named constants, and the fields of the two batching policies, on the path of
a timestamp. One that is defined by another does not count. Nor do the sizes of wire formats, the
constants for reports and tunnels, or the factors that are written into formulas, such as an EWMA's
eighth and the 2, 3 and 5 ms in the gateway's `margin`. The issue's 38 came with no list, so the two
counts cannot be compared exactly. The classes are:

- **Bound:** a limit on memory or abuse, or a period that both ends of the protocol rely on.
- **Gain:** a count or a ratio, with no unit.
- **On a measurement:** a floor, cap, first value or window for a time that is measured as the
  process runs. It is still an absolute time.
- **Fitted:** an absolute time, rate or size that was chosen on our machines and networks.

| package | before | now | bounds | gains | on a measurement | fitted |
|---|---|---|---|---|---|---|
| `udp` | 20 | 18 | 3 | 5 | 0 | 10 |
| `frontend` | 41 | 38 | 19 | 11 | 0 | 8 |
| `quorum` | 17 | 17 | 3 | 4 | 4 | 6 |
| `gateway` | 65 | 62 | 7 | 26 | 9 | 20 |
| `batch` | 5 | 7 | 1 | 4 | 0 | 2 |
| `fastlane` | 10 | 8 | 3 | 1 | 1 | 3 |
| `client` | 2 | 2 | 2 | 0 | 0 | 0 |
| `bypass` | 4 | 4 | 3 | 1 | 0 | 0 |
| **all** | **164** | **156** | **41** | **52** | **14** | **49** |

- **`udp`.** Bounds: `bufferBytes`, `timeSlice`, `nice`. Gains: `Burst`, `Backlog`, `coresPerLoop`,
  `minPerNap`, `napsPerWindow`. Fitted: `holdFor`, `idleAfter`, `longYield`, `crowdedWithin`,
  `restFor`, `lateBy`, `NapLength`, `MinSessionsToNap`, `mostPerDatagram`, `BusyMessagesPerS`.
- **`frontend`.** Bounds: `Capacity`, `maxSessions`, `idleTime`, `messageCost`, `checkCost`,
  `maxDebt`, `modestCount`, `clusterTimestampsPerS`, `relayTimestampsPerS`, `detourWeight`,
  `maxHandedOff`, `maxDeferred`, `buckets`, `provedWindow`, `maxReplies`, `maxHeardBytes`,
  `announceEvery`, `idleCheckTurns`, `presentFor`. Gains: `InFlight`, `Backoff`, `targetPart`,
  `gainPart`, `calmRounds`, `calmPart`, `earlyIntervals`, `dominantLead`, `maxLead`, `trickle`,
  `answersPerWriter`. Fitted: `Stride`, `FineStride`, `MinRetry`, `minRound`, `minPacedPerS`,
  `shareMemory`, `peakMemory`, `handoffPause`.
- **`quorum`.** Bounds: `window`, `maxLinks`, `MaxHops`. Gains: `resendCost`, `maxTokens`,
  `silentPolls`, `keepOneIn`. On a measurement: `lostAfter`, `minSlack`, `exploreGain`,
  `usualPeriod`. Fitted: `ProbeEvery`, `lossyFor`, `outageAfter`, `reviewEvery`, `tryEvery`,
  `exploreEvery`.
- **`gateway`.** Bounds: `Capacity`, `ReviewEvery`, `maxKnown`, `maxMembers`, `rememberFor`,
  `currentCheckGap`, `standbyCheckGap`. Gains: `InFlight`, `unevenBy`, `failoverStrikes`,
  `maxStrikes`, `strikeDecay`, `answersAfterPause`, `tokensPerBatch`, `maxTokens`, `trialReserve`,
  `searchReserve`, `routineReserve`, `winsToMove`, `winsToMoveDown`, `drawsToAccept`,
  `lossesToReject`, `sparedFactor`, `maxSearchBackoff`, `maxFailedTrials`, `enoughFrontends`,
  `enoughRelays`, `relaysToJudgeList`, `spareRelays`, `fewSessions`, `maxDials`, `dialReserve`,
  `dialsPerReview`. On a measurement: `MinRetry`, `minHedgeDelay`, `maxHedgeDelay`,
  `lazyHedgeDelay`, `firstHedgeDelay`, `minRetryGap`, `unpaidRetryGap`, `minTolerance`, `minWindow`.
  Fitted: `Stride`, `FineStride`, `quietMessages`, `saturated`, `usualGap`, `sparedHandicap`,
  `maxTrial`, `farPath`, `avoidFor`, `pacedMemory`, `lossMemory`, `shortestPause`, `minTrialGap`,
  `maxTrialGap`, `routineGap`, `searchGap`, `raceTimeout`, `minRedialGap`, `maxRedialGap`,
  `stalledAfter`.
- **`batch`.** Bounds: `Window`. Gains: `enoughSteadiness`, `maxSteadiness`, `enoughUnpaced`,
  `minRoundTripFade`. Fitted: `ElectionTime`, `MaxRetryGap`.
- **`fastlane`.** Bounds: `MaxInterval`, `maxUnanswered`, `maxUnsent`. Gains: `windowSamples`. On a
  measurement: `pathWindow`. Fitted: `silentAfter`, `copyEvery`, `longSilence`.
- **`client`.** Bounds: `minBan`, `maxBan`.
- **`bypass`.** Bounds: `maxMessageBytes`, `maxInboxBytes`, `maxHeaderValueBytes`. Gains:
  `refillBytes`.

These were derived at run time already, and still are: the pacing interval, the hedge delay, the
timeout of a quorum check, the number of batches in flight, and the number of loops in use.

## What was removed

| before | now |
|---|---|
| Each piece of work earned 100 µs of spinning, up to 1 ms. | A loop spins for `holdFor` after its last work, which was a constant already. |
| The pacer's target had a floor of 50 µs. | It follows from `minRound` and `targetPart`, and is 42 µs. |
| The gateway and its transport each had their own 30 ms, and the gateway 60 ms too. | All follow from `batch.ElectionTime`. The values are unchanged. |
| Three backoffs each stopped at their own 250 ms. | All stop at `batch.MaxRetryGap`. |
| An identity counted as present for 1 s in one place, and for 2 s in another. | Both are 2 s. |

## What was tried

All runs are `bench failover --kinds none --faults 1`, about 3.5 s each, on a quiet EPYC VM of 32
cores, alternately with abf6fe5. Unless a row says otherwise, there are 2,500 gateways at 1.5 million
timestamps a second, and the members share 10 cores. No run had an error or a wrong answer. Commit
4024c5e has the rivals behind a variable, and 165bd5e has them together. Each series had a fresh VM,
so figures compare only within a row.

| rival | conditions | figure | without it | with it | verdict |
|---|---|---|---|---|---|
| Spin for a fixed 500 µs | | p99, ms | 5.8, 3.9, 3.2 | 3.2, 2.8, 2.9 | kept |
| the same | 700,000 a second | p99, ms | 0.69, 1.06, 0.46 | 2.4, 0.48, 0.44 | kept |
| The pacer's target without its own floor | 4 cores | p99, ms | 15.6, 17.2, 19.3 | 13.0, 13.4, 13.4 | kept |
| Busy means that messages take 40% of the loops' time | 4 cores, 150,000 a second | cores used | 3.3, 3.3, 3.1 | 4.0, 4.0, 4.0 | lost |
| the same, 50% | the same | cores used | 2.9, 3.3, 3.1 | 3.9, 4.0, 4.0 | lost |
| the same, 65% | the same | cores used | 2.9, 3.3, 3.1 | 3.6, 3.7, 3.4 | lost |
| A gateway weighs frontends by its own rate, not by 600 a second | 10,000 gateways | p99, ms | 15.0, 16.0, 17.4 | 22.4, 21.0, 18.4 | lost |
| Steal work after half of a burst's measured cost | 4 cores, 150,000 a second | p99, ms | 8.4, 7.2, 6.9, 6.6, 5.2 | 11.1, 9.5, 9.1, 5.6, 9.5 | lost |
| A message's cost is a median, which needs no limit for stalls | the same | cores used | 3.1, 3.0, 3.1, 3.2, 3.1 | 3.4, 3.4, 3.5, 3.4, 3.4 | not shown to be as good |
| Never stop spinning for a CPU-bound neighbour | four such, 700,000 a second | p99, ms | 4.1, 15.0, 2.9 | 6.8, 3.3, 4.9 | worse in two pairs, so not kept |
| A loop is idle after 500 µs, not 10 ms | three idle members, on a shared VM | cores used | 0.14, 0.14, 0.16 | 0.15, 0.14, 0.17 | no better, so not kept |

The rows for 50%, 65%, the gateway's own rate and the median were measured together with other
changes, so their causes are inferred. The tail at 10,000 gateways went away when the gateway's rule
and the busy share were both taken back.
Commit 827ee9a blames the median for the extra 0.3 cores, but they remained without it.

Our explanation for the losses, which we did not test, is that the measured cost of a message rises
when processes share cores. A rule that is derived from it then spins sooner and steals later, just
when the opposite is needed.

## The calls into the Go runtime

A loop that is about to sleep for long calls two private functions of the runtime, through
`go:linkname`. The rival was an ordinary system call.

| | with the runtime's functions | with an ordinary call |
|---|---|---|
| three idle members, on a shared VM: cores used | 0.14, 0.14, 0.16 | 0.19, 0.19, 0.23 |
| the same: switches of thread a second | 3,300, 3,000, 3,100 | 5,000, 4,900, 4,600 |
| 20 gateways at 1,000 a second: cores used | 0.92, 0.95, 0.89 | 0.61, 0.59, 0.56 |
| the same: median wait, ms | 0.32, 0.31, 0.28 | 0.23, 0.22, 0.21 |
| 150,000 a second: cores used | 3.4, 3.7, 3.3 | 3.4, 3.4, 3.4 |

So they pay when the cluster is idle, and cost something under a very light load. Commit d05e2f1 used
them only while nobody asked for timestamps. It also had the changes that were kept above:

| | abf6fe5 | d05e2f1 |
|---|---|---|
| p99, ms | 3.7, 3.0, 3.2 | 3.5, 3.3, 3.2 |
| 4 cores: p99, ms | 13.9, 12.7, 13.8 | 11.8, 12.4, 14.5 |
| 10,000 gateways: p99, ms | 18.6, 14.5, 17.4 | 17.4, 16.5, 17.3 |
| 150,000 a second: p99, ms | 1.58, 1.56, 1.58 | 1.59, 1.58, 1.60 |
| 150,000 a second: cores used | 3.3, 3.3, 3.4 | **3.5, 3.5, 3.5** |
| 4 cores, 150,000 a second: p99, ms | 2.6, 2.1, 2.4 | **2.8, 2.8, 4.2** |
| 4 cores, 150,000 a second: cores used | 3.3, 3.0, 3.1 | **3.3, 3.3, 3.4** |
| 20 gateways at 1,000 a second: cores used | 0.94, 0.89, 0.93 | 0.61, 0.69, 0.68 |
| 20 gateways at 1,000 a second: median wait, ms | 0.33, 0.29, 0.32 | 0.22, 0.24, 0.24 |

The peak is unchanged, but 150,000 a second became worse, and that load matters more than 1,000. The
way of sleeping was the likeliest cause, so **a loop sleeps as it did before, and the two functions
stay**. [A later timing](runs/after-the-rewrite.md) found the cores used on 10 cores back at 3.3 to
3.6, but **the p99 on 4 cores still worse**: 17.3, 5.2 and 2.3 ms, against 2.3 to 2.5. The fixed
500 µs of spinning is now the suspect, since the old rule was better in six pairs of eight.

## What remains fitted

- **To a processor or a kernel:** the 10 in `udp`. On a much slower machine, `BusyMessagesPerS` would
  never be reached, so loops would not spin, though a backlog would still bring all of them in.
  Above `mostPerDatagram`, no pass would count towards the cost of a message.
- **To our workload:** the gateway's `usualGap` is the time between two requests at our peak.
- **To local networks and our elections:** most of those in `quorum`, `gateway` and `fastlane`. They
  act during faults, which these runs did not have, so we did not try to replace them.

None of them can cause a wrong answer.

## A second try, in the gateway

Eleven of the gateway's special cases were each taken out, and the simulated fleets of `client/gateway` were run. **None was removed,** since none was shown to be free.
The mean p99 over all 513 periods moved by under 1% each time.

| taken out | result |
|---|---|
| `notePause`, the jump of the hedge's delay, `missedTrouble`, `sparedFactor`, `missRate`, `minTolerance` | Without each, a test fails. |
| `searchBackoff` | 3% more extra messages. |
| `winsToMoveDown`, `failedTrials` | 1% and 5% fewer extra messages, but without each a test fails on one seed of four. They are the best candidates. |
| `doubleAfter`, `unpaidRetryGap` | No change. They bound retries in overloads that are larger than these fleets make. |

On seed 4, `TestASuddenQueueAtAPacingFrontendIsNotFed` fails with nothing taken out: 27.3 ms against a limit of 25.3. Release 0.1.1 passes there. [The cause](bugs/queue-taken-for-silence.md) was found later.

## The whole product's named durations

[The lint](../internal/lint/sizes_test.go) counts each constant or variable whose value names a unit of time. Release 0.2.0 had 692, and the aim was 600.
**That is missed: the count is 687.** We read the name, value and comment of every one, and changed no value.

| step | change | count |
|---|---|---|
| at first | | 688 |
| Twenty were written as a multiple of an unrelated one, such as `saveEvery = 120 * feedQuiet`. They have their own values again. | +20 | 708 |
| Seventeen repeated another's quantity: a node's four missed heartbeats, the link's limit, the feed's timeout and back-off, a lock's life, and others. | -17 | 691 |
| Four were a multiple of the heartbeat's interval or of the default `repair_wait`, as their comments already said. They are now written so. | -4 | 687 |
| Dead ones. Staticcheck finds no unused private one, and the product uses each exported one. | 0 | 687 |

So the true count rose from 692 to at least 708 while tickets, contacts, errands and lingering were added, and the lint did not show it. A rule that the count may only fall
has a cheap way round it, and that way was taken twenty times. A few derived ones remain where the relation is real, such as `forwardFor`, which is four announcements.

These ways to 600 were rejected:

- **Merging equal values.** Dozens are 1 s, or 2 s. But the wait for a log's last lines and a gateway's memory of loss are not one quantity, and a shared name would make a change to one move the other.
- **Inlining literals.** That loses the comment which says why the value is what it is.
- **Deleting mechanisms.** That is the only honest way, since each duration belongs to a rule that some fault needs. One chooser of paths for all kinds of call was guessed to save 35, and fewer judges of a member 25.
  Both change behaviour under faults, and together they would still leave over 620.
