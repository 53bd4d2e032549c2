# page-acts-at-storage-node: a page from another site could make storage nodes fence the running group

**Status:** fixed.

**Found by** an independent check of security, by a model.

**How it showed.** On loopback without TLS, requests with the headers of a page that has rebound its name made every node store a
promise for generation 99. Timestamps then stood still. The headers were sent with curl, and no browser was run.

**Cause.** Only the routes of a member's admin API checked `Origin` and `Host`.

**Fix.** The check has moved into package `port`, ahead of every handler. A relay or a storage node has no page, so it refuses
whatever names an origin. A member lets only its own pages act, at all its paths.

**Cost.** None is known.

**Tests.** `TestNoServerActsForAPageOfAnotherSite` in `internal/port`.
