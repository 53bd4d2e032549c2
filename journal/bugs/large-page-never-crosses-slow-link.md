# large-page-never-crosses-slow-link: a scan of large values never succeeded over a slow link

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** A link of 20 Mbit/s carried 149 MB for 51 MB of data, and the scan failed after a minute.

**Cause.** Every call was cancelled after 15 s, even while its reply was arriving, and was then repeated whole.

**Fix.** A reply that has begun to arrive is excused from the limits of 15 s and of one minute, for up to 10 minutes. A large request is excused in proportion to its size (`client/txn/transfer.go`).
Asking for less after a timeout was weighed on paper. It cannot help a single large value, or calls that share a link.

**Cost.** A node that begins a reply and never ends it, but answers keep-alives, holds a call for 10 minutes, unless its context ends. Each call pays for a gRPC stats handler.

**Test.** `TestOnlyATransferOutlastsTheTimeLimits` in `client/txn`.
