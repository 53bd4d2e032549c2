# gc-held-blames-healthy-range: `gc-held` blames a healthy range, and names no locked key

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault. A gateway dies amid a commit of a million keys, all in the second range. The same node leads the first.

**How it showed.** `status` gave no `gc-held` for a minute of the search. It then said "no storage node has searched the first range". Its advice was that this range is down, or needs an upgrade. That range was served, and had no lock. The node was busy resolving locks in the other. 2 of 2 runs; control passed.

**Cause.** internal/store/collector/locks.go, `pass` and `searchRange`; read. A node reports only between ranges. `searchRange` does not return while it makes progress, here 5,600 locks a second. So the ranges that are clear stay unreported, and so does the lock. `clearance.hold` names the first gap.

**Fix.** The search leaves a range with old locks after 2 s, reports the lock that is in the way, and goes on to the other ranges. The next pass then begins at once. A range still counts as clear only after a read has found it so. And a search that has stalled for a minute names any lock that is being reported, even if no single transaction has been in the way for 15 s.

**What failed.** With only that, the scene held once, and then failed three times. The first guess was the search of the whole disk for the node's own oldest lock, during which it reported nothing. That did take over 25 s, and now goes on in the background after 2 s, but it was not the cause. A trace showed that the locks lay above the safe point. They had expired, so the search resolved them in passing, and it broke off only at locks below. Now it breaks off at any, and then passes over those that are not in its way.

**Cost.** A few more reports during such a search.

**Tests.** `TestALongSearchOfOneRangeHoldsUpNoReport` and `TestManyExpiredLocksAboveTheSafePointHoldUpNoSearch`.
