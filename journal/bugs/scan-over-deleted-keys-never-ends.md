# scan-over-deleted-keys-never-ends: a scan over many deleted keys never succeeded

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** Twelve scans with the limit 1 all failed on a million deleted keys.

**Cause.** Only live keys counted towards a page. The client gave a call up after 15 s, and began again at the same key.

**Fix.** The client's request allows the node 200 ms. The node then ends the page with a marker that names the last key which it passed, and the client goes on from there.
A merely short page would have meant the end of the range.

**What failed.** The time first went in `max_execution_duration_ms`. Nodes recognise `client-go` by that field, and refused every scan. It is now in `busy_threshold_ms`.

**Cost.** `client-go` and older clients would misread the marker, so they get none, and need the whole search to fit into one call.

**Test.** `TestAScanPausesAmongDeletedKeysAndGoesOn` in `internal/store/kvapi`.
