# served-by-a-stale-route: `status` calls all keys served while a split range has no route

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A proxy delays the storage nodes' range reports, and passes their heartbeats. A range splits meanwhile. Its only route is then stale, so none of its keys can be read, for as long as the delay lasts. `status` goes on saying HEALTHY, and that all keys are served. No ordinary fault is known that delays only the reports, though a backlog of them might.

**What it breaks.** P9: HEALTHY and DEGRADED mean that everything is served.

**Cause** (read). protocol.Serving.Served (nodekit/protocol/serving.go) names ranges by ID alone, so the coordinator cannot tell that its route is older than the range that is served. The code that matches those lists to the routes was not read.

**Fix.** None has been tried in the product. A fix might put the versions into that list, or call a range unknown while a split that was ordered is unreported.

**Test.** `TestServedByAStaleRoute`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make faults` runs it.
