# ready-without-split-off-replicas: `ready` passed while a node lacked the ranges that split off in its absence

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use (a rolling restart beside writes and splits).

**How it showed.** While s3 is stopped, its range takes 30 MB and splits three times. Seconds after its start, `ready` passes, while `range list` shows s3 behind in three ranges. s2 is stopped next. Those three take no write for 10 s. Copies are limited to 2 MB/s, to stand for more data; at 1 MB/s the stall lasted 44 s. The script trusts `ready` alone, without `maintenance`. 4 of 4 runs; control passed.

**Cause.** Read, and borne out by the control. `checkReady` (`internal/store/readiness.go`) looks only at the replicas that exist on the node. The narrowed parent is copied at once. Its pieces list the node as a voter, but do not exist there until their copies arrive.

**Fix.** The answer to each heartbeat says how many of the node's voters are reported as pending, or are more than it has replicas. The node is ready
only at 0. Noting the leaders' messages to missing replicas was considered, but a leader that waits for its turn to wake sends none.

**Cost.** `ready` waits for the leaders' reports, and for one more heartbeat. Under an older coordinator, or PD, it is as before.

**Tests.** `TestANodeIsToldOfTheVotersThatItsRangesWaitFor` and `TestANodeIsNotReadyWhileRangesWaitForItsVoters`.
