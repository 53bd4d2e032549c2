# oversized-batch: one message of over 16 MiB fails other callers' writes

**Status:** open.

**How it showed.** Eight callers put small values through one `rawkv` client, and a ninth put 17 MB. That was
sent again for 43 s, and small puts ended in "the outcome is unknown". A value of 9 MB was refused in 0.2 s,
and harmed nobody. A `BatchPut` of 100 values of 1 MB once failed in the same way. No answer was wrong.

**Found by** a tester, on real processes.

**Cause.** The client packs up to 128 requests into one message of a shared stream. gRPC ends the whole stream
at a message of over 16 MiB (`internal/port/servers.go`), and the client then resends all that was in flight.

**What may fix it.** The node would have to read such a message a request at a time, within its limits on
memory, and refuse only those that are too large.

**Tests.** `TestAnOversizedRequestFailsNoOtherInItsBatch` in `internal/store/kvapi` is marked as expected to fail.
