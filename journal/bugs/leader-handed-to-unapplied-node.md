# leader-handed-to-unapplied-node: a returning node was given leaders before it had applied its log, and those ranges stopped

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault: a storage node is restarted under writes

**How it showed.** A node was stopped during 40 s of small writes. About 11 s after its return, the planner gave it 9 of 30 leaders. Reads of those ranges waited 11 to 13 s. Just before, `status` said HEALTHY, while the node's `/readyz` said that all its replicas were behind. 2 of 2 runs; control passed.

**Cause.** `step.leavesHealthy` (internal/store/step.go) and `follower.lags` (leader.go) go by Raft's match index. A follower acknowledges entries long before it applies them (deferral.go). The new leader serves nothing until it has applied them all. Read, and the symptoms match.

**Fix.** A follower's answers say how many committed entries it has yet to apply (applylag.go), in a field that older nodes leave at 0 and ignore. Its
leader reports it as pending, and refuses transfers to it and merges, whoever asks for them. The follower asks for no votes meanwhile. It is not
simply counted as behind, since it does help to commit, and `status` would then call a range unavailable that serves. In the script, the longest read
fell to 0.6 s.

**Cost.** A range stays awake until its live followers have applied its log. If the chosen successor of a dead leader is still applying, the others
wait for Raft's own timeout of up to 3 s.

**Tests.** `TestAFollowerIsPendingUntilItHasAppliedItsLog`, `TestAReplicaDoesNotStandForElectionBeforeItHasAppliedItsLog`, and the ailment `unapplied`
of `TestSimulatorWithAnAilingNode`, with its mutant.
