# cut-link-stops-gc: one cut link and one abandoned lock stop garbage collection everywhere

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults. A gateway dies when it has locked a secondary key, but not its primary. The link between those keys' leaders is cut. They share no range.

**How it showed.** Nothing was cleared in 80 s, with a lifetime of 10 s. Both ranges had all their replicas, and took writes. `meridian gc` named the lock, for which the runbook blames a faulty client. Collection went on once the link was mended. 2 of 2 runs; control passed.

**Cause.** internal/store/primary/thirdnode.go, `mayBePassedOn`; read. `AskOutcome` goes round the cut, and hears "undecided". `AskExpire` would decide the transaction, but is only sent directly.

**Fix.** Every question goes round a cut link, so `mayBePassedOn` is gone. It still makes one hop at most. The node that passes an expiry on charges it to its sender's limit.

**Cost.** The leader charges that expiry to the node that passed it on. So a stolen certificate can cause 20 expiries a second through each follower, besides its own 20.

**Test.** `TestEveryQuestionGoesRoundACutLink`.
