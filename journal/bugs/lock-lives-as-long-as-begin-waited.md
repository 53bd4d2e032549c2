# lock-lives-as-long-as-begin-waited: a dead gateway's lock lasts as long as its `Begin` had waited

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults, one after the other. `Begin` waits through an outage of the coordinator. The gateway then dies amid that commit.

**How it showed.** After an outage of 35 s, the lock was given 38 s to live. With the cluster well again, a write of that key waited 38 s. If `Begin` came after the outage, it waited about 3 s. 2 of 2 runs; control passed.

**Cause.** client/txn/txn.go, `Begin`, and commit.go, `timeToLive`; proved by the value in the prewrite. `began` is read before the wait for the start timestamp. The time to live counts from that timestamp, so the wait is added to it. The most is about a minute.

**A fix, not yet tried.** Measure a transaction's age from when its timestamp arrived. Do not cap the time to live at a constant, since a long transaction needs its true age. `keepAlive` uses the same function.

**Test.** `TestLockLivesAsLongAsBeginWaited`, which is marked as expected to fail.
