# wide-batch-gets-lose-connection: concurrent `BatchGet`s over many ranges got their connection closed

**Status:** fixed.

**Found by** an independent check, by a model, before the cause was released.

**How it showed.** 40 callers each read 120 values of 200 KiB from 120 ranges, and all failed after a minute.

**Cause.** A call sent up to 256 small requests at once, and judged a read by its keys alone. The unread replies passed a node's limit, and all were repeated together.

**Fix.** A read has 16 requests under way again. Calls whose reply has been cut off [are repeated two at a time](large-writes-at-once-never-land.md).

**Cost.** Reads over many ranges lose [that gain](../transaction-client.md#transactions-over-many-ranges).

**Test.** `TestLargeMessagesTakeTurnsAndHoldUpNoSmallOnes` in `client/txn` covers the repeats. No test counts a read's requests.
