# restore-flood: the flood of reports after a restore chokes on itself

**Status:** open.

**How it showed.** 320 simulated nodes reported 640,000 ranges to a restored member. On a few crowded
cores, 2,989 ranges had a route after 92 s, and 685,464 honest reports had been rejected. With 32 cores
all had one after 30 s, and 113 s of processor time. By reading, a power cut of all storage nodes causes
the same flood. `meridian-lab bench reports` cannot show it, because its nodes do not corroborate.

**Cause.** Each report becomes a claim, whose answer queues behind the answering node's own reports
(`internal/api/pdapi/heartbeat.go`). A claim is asked about again and again, and is rejected after 10 s
(`internal/placement/claims.go`). Its node then reports again, so the queue never drains.

**What may fix it.** Send answers on a stream of their own, and bound the claims of the whole cluster.

**Tests.** `TestEveryRangeHasARouteSoonAfterARestore` in `internal/placement/report_flood_test.go` is
marked as expected to fail. It holds the answers back on a simulated clock, and counts the rejections. So
it shows the rejections and not the queue, and a fix must also be tried at full size.
