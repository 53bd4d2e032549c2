# lock-lives-as-long-as-begin-waited: a dead gateway's lock lasts as long as its `Begin` had waited

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults, one after the other. `Begin` waits through an outage of the coordinator. The gateway then dies amid that commit.

**How it showed.** After an outage of 35 s, the lock was given 38 s to live. With the cluster well again, a write of that key waited 38 s. If `Begin` came after the outage, it waited about 3 s. 2 of 2 runs; control passed.

**Cause.** client/txn/txn.go, `Begin`, and commit.go, `timeToLive`; proved by the value in the prewrite. `began` is read before the wait for the start timestamp. The time to live counts from that timestamp, so the wait is added to it. The most is about a minute.

**Fix.** A transaction's age counts from the arrival of its start timestamp.

**Cost.** If the timestamp's answer itself is delayed by over 3 s, the transaction's locks look expired at once. A rival may then roll it back, which is a conflict, and safe.

**Test.** `TestALocksLifeDoesNotIncludeTheWaitOfBegin`.
