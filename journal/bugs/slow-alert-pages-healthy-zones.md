# slow-alert-pages-healthy-zones: `MeridianSlowTimestamps` pages for good on a healthy 2+2+1 cluster

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use (a gateway in the far zone)

**How it showed.** With the far zone 30 ms away, its frontend's p99 was 51 ms by the histogram, even in the best of 59 windows.
The other frontends had 3 to 6 ms. `status` said HEALTHY.
Given those metrics, drawn out to 15 minutes, `promtool` fires the alert with severity `page`.
docs/sites.md says that a gateway there "always waits 30 ms", so the page cannot clear.
The runbook blames that machine's CPU or a full link.
2 of 2 runs; control passed.

**Cause.** `deploy/alerts.yml` compares each frontend's wait with a fixed 25 ms. That wait includes the round trip to a majority. Proved with `promtool`.

**A fix, not yet tried.** Alert on the wait beyond the frontend's usual round trip to a majority, and say so in the runbook.
Raising the limit for all would hide a slow frontend in one site.
The buckets double, so three sites 20 ms apart should page too: waits of 12.8 to 25.6 ms give a p99 of 25.5 ms. That was only computed.

**Test.** `TestSlowAlertPagesHealthyZones`, which is marked as expected to fail.
