# late-answers: a node that is put back with its memory takes an old answer for a new read

**Status:** fixed.

**How it showed.** A model that had not written this code followed a lead from [stranded-seats](stranded-seats.md), and showed two cases. Neither was staged with a real snapshot.

| the late answer | what happened | where |
|---|---|---|
| A notary's or the log's | One branch had a later mark countersigned, and the other's read passed all the same. | package `notary`, with two branches that count alike |
| A follower's reply to a quorum check | A leader served a read for which no follower had spoken. Its notaries do not stop that, since it need have made no promise while the others elected a successor. | whole simulated nodes, with the counter set back and the reply handed in |

**Cause.** Probes and quorum checks were numbered by counters. These began at random, which tells two processes apart, but not two branches of one. An answer can wait in a
link's queue or in the kernel while its node goes on. Links keep their order, but that is no defence: a forwarded answer of the log can be overtaken by a direct one.

**Fix.** Each probe and each quorum check has a nonce for its number (package `nonce`): random bytes from the kernel, plus the monotonic clock in nanoseconds. A node remembers
its last 65,536 probes, and ignores an answer to any other, by whatever path it comes. Those who answer only repeat the number, so no message changes.

| other option | why not |
|---|---|
| Count the answer only for its mark, as with a letter | Reads need these answers. |
| Random numbers alone | A snapshot has the generator's state, unless the hypervisor has the kernel reseed it. |
| Let answers expire in the queue | They can also wait in the kernel and on the network. |
| A mark for each read | It costs a sync, and two branches could still make the same one. |

**What failed.** With the new draws, seed 230 of the storage simulator had a node that was put back panic at a commit beyond its log. The commit "store: ask the notaries before halting at a commit beyond the log" mends that, and the same seed then passed.

**What is left.** A nonce repeats if the generator was not reseeded and the clock also reads the same nanosecond.
The Spin model is unchanged, since it already gives a direct answer only to the branch that asked. The cost, of a clock reading and a draw for each probe and check, was not measured.

**Tests.** `notary.TestALateAnswerToAnotherBranchPassesNoRead`, `store.TestALateReplyPassesNoReadAtALeaderThatWasPutBack` and `nonce.TestNoncesDifferUnlessBothGeneratorAndClockRepeat`, each with a mutant.

## The other exchanges

A model then read every other question that a storage node asks. None of these was staged with a real snapshot either.

| exchange | what a late answer could do | how that was shown | now |
|---|---|---|---|
| A call to the coordinator | TCP, TLS and HTTP/2 all count, so a retransmitted answer passes for that of the next call. It could tell a node that it is not given up, renew its lease, or give it an old timestamp as a new one. | One connection's bytes were replayed to another, and `GetStore` and `Tso` both took them. | The server echoes a nonce in each call's headers. Calls that a member or relay forwards have one too. |
| A question about a transaction | Its number came from `math/rand`, whose state is in the snapshot. A late "undecided" lets a read of the latest version pass over a lock whose transaction has committed since. The other answers stay true for ever. | By reading, since a test cannot put that generator back. | A nonce. |
| A ban check's probe | It could stand for a peer's lease, or for a witness after a restore. | One gate took the answer to another's probe. | A nonce. |
| A list of unchanged ranges | It could leave a replica asleep that should wake. No answer would be wrong, since reads and commands make their own quorum checks. | An answer that had only the right count was taken. | A nonce. |
| A proposal's ID | Nothing. The other branch's entry left it only once it was countersigned, so this branch passes no round, and confirms no write. | By reading. | A counter. |
| That a source is frozen, or that a node holds a range | Nothing. Each names its attempt or route, and may be late without any snapshot. | By reading. | No number. |
| A question on a kept connection | The same as for a call. Only format level 1 uses those, where a machine that is put back is not covered. | By reading. | Unchanged. |

An answer without an echo is taken, so PD and release 0.1.1 need no switch. Later messages of a stream are not covered: they are commands, which carry fences and epochs.
The cost of the echo was not measured.

**Tests.** `store.TestALateAnswerOfTheCoordinatorPassesForNoOtherCall`, `store.TestAQuestionsNumberComesFromTheKernelAndTheClock`, `bancheck.TestAnAnswerToAnotherBranchsProbeDoesNotCount`
and `store.TestALeaderStaysQuiescedOnlyOnTheFreshWordOfEveryLiveFollower`, each with a mutant.
