# Taking the storage node apart

`store.node` had 66 fields and 378 methods, only comments said which goroutine might touch a field, and the rules for registering nodes ran only inside a whole leader.
The node's state is now split by goroutine, nine mechanisms and the registry have packages of their own, and the heartbeat is a type.
The boundaries are checked by the compiler and by `internal/lint`, but the loop's own type is still large.
[The members' `Node`](#the-members-node) was later split in the same way.

## Counts

Tests are left out. "Before" is c0d3ce96.

| | before | after |
|---|---|---|
| fields of `node` | 66 | 41 |
| methods of `node` | 378 | 270 |
| files with such methods | 74 | 57 |
| fields that other goroutines can reach (now `process`) | 66 | 24 |
| methods that they can call | 378 | 38 |
| lines of package `store` | 16,798 | 12,944 |
| methods of `placement.Leader` | 157 | 140 |
| lines of package `placement` | 6,718 | 5,691 |
| exported functions of `pdext` | 98 | 72 |

The lines have mostly moved, and not gone. Placement gained two features meanwhile, which its figures include.

## Options

| question | built | only weighed |
|---|---|---|
| How is the loop's state hidden? | `node` embeds a `process`, and events receive the node. A lint rule refuses fields that lead back, and closures that take the node to another goroutine. | A package for the loop. The compiler alone would then be enough, but hundreds of names would be exported. |
| What becomes of copying, reporting, start-up, leftover replicas and rebuilding? | They stay on `node`. About 45 rules that used one or two fields became methods of those. | A package each. 72 of the node's methods reach over 20 of its fields and shared methods, so their interfaces would be the node again. |
| Which coordinator does the simulator have? | Both. The real registry has seeds of its own. | Only the real one. It refuses most clones, so it would test the nodes less hard. |
| How was the code moved? | By scripts on `go/types`, which also rewrote the mutants' quotes. | gopls, whose latest release needs a newer Go. |

## Checking each move

Each commit's digests were compared with its parent's, on 300 plain and 120 strained seeds. No seed failed.

| move | seeds that differed | why |
|---|---|---|
| `wire` (its 120 seeds lacked the strain's edits) | 0 | |
| `engine` | 0 | |
| `coord` | 0 | |
| `process` and `write` | 2 | Seeds 169 and strained 112. Both were back at their old digests in the next row's control. |
| the heartbeat | 231 | A reply is now decoded at once, and its map of addresses takes a random draw earlier. With that one step put back, 3 differed: those two, and seed 257. |
| dropping release 0.1.0 | 1 | Strained 106, which went back at the next commit. |
| `lanes` and `primary` | 2 | Strained 106, and seed 257, which was equal when both commits ran it again. |
| `countersign`, `attest` and `stampcheck` | 24 | A slip: the simulator now waited for a lock that a paused node held. Without it, all 18 plain seeds were equal. The strained ones were not run again. |
| narrow rules, and `traffic` | 0 | |

Digests do not reach the registry, TLS or most of `primary`. Those rest on their tests and mutants.

## The race detector

It reported no race in `store`, `placement`, or the packages split from them. It ran on three crowded cores, without mutants and simulators.
`store`'s own tests overran 30 minutes in one process, in `TestANodesReturnDoesNotFillTheOtherNodesMemory`, so the remaining 283 ran one to a process. Of those, 280 passed.

| test | under the detector |
|---|---|
| `TestRangesThatWaitTheirTurnAfterAPowerCutNeedNoNewEntry` | Failed. It also fails at c0d3ce96, in two runs of three. |
| `TestCrashInALargeIterationDoesNotLeaveAReplicaTwoChangesBehind` | Failed. It was not tried at c0d3ce96. |
| `TestCopyOfALeftPartDoesNotDeleteTheLastSpareOfTheRightPart` | Did not end within 270 s. |

## What went wrong, and what was found

- The old comment called five fields safe outside the loop that were not, among them the map of banned nodes. The split found no use of them there.
- The first guess for the 24 seeds was a changed error message. Putting that back changed none of them.
- A mutant can keep its quote and still be broken. Seven were, by the move to `countersign`: three ran the wrong package's tests, and four called a function that had stayed behind.
- On a machine with a load of 300 and more, a seed did not always repeat its digest. The cause is unknown.

## Still open

- `node` has six times the methods of etcd's `raft`.
- Two allowances for processes of 0.1.0 remain: `Fetches` in `leadership`, and the negotiation of pacing and detours in the fast lane. Both bits must be sent for as long as 0.1.1 is a peer.
- The simulator's registry has no log, rebuilds or certificates, and the order of its calls is written a second time, beside `placement.Leader`.
- Some calls into the guards of level 1 are in ordinary files. `level1_` marks the guards themselves.

## The members' `Node`

`leadership.Node` had 343 methods, each of which could reach all of its fields. Ten files judged whether a member was fit to lead, and the frontend imported the package only to count a majority.
It now has 260, and the frontend no longer imports it. No behaviour has changed.

| part | methods taken | its own state | what it may see |
|---|---|---|---|
| `peerTable` | 27 | what has been heard of each member | the time, the applied state, the command line |
| `health` | 23 | calls, backlog, slowness, zones, stopping | the time, the applied state, the peers, the writes |
| `contacts` | 9 | pauses, naps and sendings | the time, the peers, what the member has learnt |
| `transfers` | 9 | the download | the time, the peers, six methods of `Node` |
| `horizonWatch` | 4 | the decoded horizon | the applied state |
| `State`, `memoryLog`, `detector`, `doubt`, `election`, `takeover`, `refusals` | 11 | as before | their arguments |

| question | built | only weighed |
|---|---|---|
| How does `Node` reach a part? | By name, as in `n.peers.up(p)`. | By embedding. No call would have changed, but a reader could not see which part answers. |
| How does a part learn the time and the state? | By pointers, which `New` sets. The compiler does not stop a part from writing through them. | As arguments. Hundreds of calls would have changed by hand. |
| What moves to `quorum`? | The tally, the reply, the watch on polls, and `ServingState`, whose fields are now exported. | The tally alone. The frontend would still have imported `leadership`. |
| Which durations become one? | Four, which meant the same as another or followed from one. | Others with equal values, such as three waits of 100 ms. They are tuned apart, so one name would mislead. |

A script moved the methods, and rewrote the mutants' quotes in the same way. `groupsim` prints no digest, so an overlay added one: a sum of checksums over every `Ready`, with its messages, its write, the next wake-up and both kinds of poll reply.
The digests were equal before and after in all 197 tests that were compared, over 22 million events. Those were the short scripted tests, and the storms at `-seeds 60`. The longest scripted tests were left out.

Still open: `health` gathers the judgements, but each ailment keeps its own rule and thresholds, so failovers were not timed again. The steps that act on a judgement are still methods of `Node`, and so are `judge`, `judgeSlowness` and `fitToLead`.
Packages `linkmap` and `trialcall` still judge by themselves.
