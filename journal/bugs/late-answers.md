# late-answers: a node that is put back with its memory takes an old answer for a new read

**Status:** fixed.

**How it showed.** A model that had not written this code followed a lead from [stranded-seats](stranded-seats.md), and showed two cases. Neither was staged with a real snapshot.

| the late answer | what happened | where |
|---|---|---|
| A notary's or the log's | One branch had a later mark countersigned, and the other's read passed all the same. | package `notary`, with two branches that count alike |
| A follower's reply to a quorum check | A leader served a read for which no follower had spoken. Its notaries do not stop that, since it need have made no promise while the others elected a successor. | whole simulated nodes, with the counter set back and the reply handed in |

**Cause.** Probes and quorum checks were numbered by counters. These began at random, which tells two processes apart, but not two branches of one. An answer can wait in a
link's queue or in the kernel while its node goes on. Links keep their order, but that is no defence: a forwarded answer of the log can be overtaken by a direct one.

**Fix.** Each probe and each quorum check has a nonce for its number (`store/nonce.go`): random bytes from the kernel, plus the monotonic clock in nanoseconds. A node remembers
its last 65,536 probes, and ignores an answer to any other, by whatever path it comes. Those who answer only repeat the number, so no message changes.

| other option | why not |
|---|---|
| Count the answer only for its mark, as with a letter | Reads need these answers. |
| Random numbers alone | A snapshot has the generator's state, unless the hypervisor has the kernel reseed it. |
| Let answers expire in the queue | They can also wait in the kernel and on the network. |
| A mark for each read | It costs a sync, and two branches could still make the same one. |

**What failed.** With the new draws, seed 230 of the storage simulator had a node that was put back panic at a commit beyond its log. The commit "store: ask the notaries before halting at a commit beyond the log" mends that, and the same seed then passed.

**What is left.** A nonce repeats if the generator was not reseeded and the clock also reads the same nanosecond. Some other exchanges still use counters, and are among [the leads](../leads.md).
The Spin model is unchanged, since it already gives a direct answer only to the branch that asked. The cost, of a clock reading and a draw for each probe and check, was not measured.

**Tests.** `notary.TestALateAnswerToAnotherBranchPassesNoRead`, `store.TestALateReplyPassesNoReadAtALeaderThatWasPutBack` and `store.TestNoncesDifferUnlessBothGeneratorAndClockRepeat`, each with a mutant.
