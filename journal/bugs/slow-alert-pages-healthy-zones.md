# slow-alert-pages-healthy-zones: `MeridianSlowTimestamps` pages for good on a healthy 2+2+1 cluster

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use (a gateway in the far zone)

**How it showed.** With the far zone 30 ms away, its frontend's p99 was 51 ms by the histogram, even in the best of 59 windows.
The other frontends had 3 to 6 ms. `status` said HEALTHY.
Given those metrics, drawn out to 15 minutes, `promtool` fires the alert with severity `page`.
docs/sites.md says that a gateway there "always waits 30 ms", so the page cannot clear.
The runbook blames that machine's CPU or a full link.
2 of 2 runs; control passed.

**Cause.** `deploy/alerts.yml` compares each frontend's wait with a fixed 25 ms. That wait includes the round trip to a majority. Proved with `promtool`.

**Fix.** Each frontend exports its usual round trip to the nearest majority, and the alert allows twice that on top of the 25 ms. The factor is for the histogram, whose buckets double.
Raising the limit for all would have hidden a slow frontend in one site.

**Cost.** A frontend 30 ms away pages only above 85 ms. Links that are slow in every round trip for 30 to 60 minutes come to count as distant.

**Tests.** `TestTheUsualRoundTripIsThatOfTheNearestMajority`, and a case in `deploy/alerts_test.yml`. The scene passed on real processes, with `promtool`.
