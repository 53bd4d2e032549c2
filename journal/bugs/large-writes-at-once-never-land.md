# large-writes-at-once-never-land: large writes from one gateway kept getting their connection closed

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** Of 48 writes of 6 MB at once, 44 failed after a minute.

**Cause.** HTTP/2 interleaves requests. The node closed the connection at 128 MiB, before any was complete, and all were repeated together.

**Fix.** Each connection has 24 MiB for requests with one huge value, and as much for batches. Requests of up to 8 KiB never wait. The size of a reply is not known in advance, so calls whose reply
has been cut off are repeated two at a time.

**Cost.** Large writes queue in the gateway. Gateways that share a certificate can still pass its limit of 256 MiB together.

**Test.** `TestLargeMessagesTakeTurnsAndHoldUpNoSmallOnes` in `client/txn`.
