# restore-flood: the flood of reports after a restore chokes on itself

**Status:** fixed.

**How it showed.** 320 simulated nodes reported 640,000 ranges to a restored member. On a few crowded
cores, 2,989 ranges had a route after 92 s, and 685,464 honest reports had been rejected. With 32 cores
all had one after 30 s, and 113 s of processor time. By reading, a power cut of all storage nodes causes
the same flood. `meridian-lab bench reports` cannot show it, because its nodes do not corroborate.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Each report becomes a claim, whose answer queues behind the answering node's own reports
(`internal/api/pdapi/heartbeat.go`). A claim is asked about again and again, and is rejected after 10 s
(`internal/placement/claims.go`). Its node then reports again, so the queue never drains.

**Fix.** While over 8,192 claims wait, one that has had no answer is shelved. It is not rejected, and is
asked about again only after 10 s, at no more than 5,000 claims a second. Its lifetime begins again when
it comes off the shelf. An answer still settles it at once. The rule that accepts a claim is unchanged,
and one certificate cannot make that many claims.

With the nodes and the member together on 3 cores, all 640,000 ranges had routes after 30 s, and after
36 s with three members. No report was rejected. With 32 real nodes and 112,000 ranges on the same cores,
it took 20 s.

**What failed.** A bound on the whole cluster's claims would have to stop reading reports, and so the
answers behind them. A stream of their own would not help nodes of release 0.1.0. Neither was built.

**Second reader.** By reading, a shelved claim is judged against the routes as they are when it comes
off the shelf, and the reports of an opposing route still count meanwhile. Nothing was found.
The test at full size passed again, in 25 s on 4 crowded cores.

**Cost.** During a flood, a false claim that nobody answers is rejected later, and a true one that is
first denied waits 10 s or more for its second question. The leader may hold a claim for every range.

**Tests.** `TestEveryRangeHasARouteSoonAfterARestore` in `internal/placement` holds the answers back on a
simulated clock, and counts the rejections. Its namesake in `internal/lab/checks/fullsize` runs at full
size, and allows none.
