# false-overload: our client says that it is overloaded while few calls wait

**Status:** open.

**How it showed.** Two members were paused. One call waited with no deadline, and 1,000 callers went on with
deadlines of 50 ms. Once 131,071 of those had timed out, every further call failed at once with
`ErrOverloaded`. Without the one patient call none did. No answer was wrong.

**Found by** a tester, on real processes.

**Cause.** The queue is a ring, and a request that has been withdrawn keeps its place until all before it have
gone (`client/batch/queue.go`).

**What may fix it.** Move the requests that still wait to the end of a full ring. Their callers know them by
their positions, so those would need another name.

**Tests.** `TestCallsThatHaveTimedOutDoNotFillTheQueue` in `internal/lab/checks/clienttest` is marked as
expected to fail.
