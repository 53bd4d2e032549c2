# gzip-never-served: `client-go` with its gzip option is never served

**Status:** open.

**How it showed.** With `grpc-compression-type` set to `gzip`, a `Put` failed after 41 s with `EOF`. Without
it the same call took 0.1 s.

**Found by** a tester, on real processes.

**Cause.** `meridian-store` links no decompressor for gRPC.

**What may fix it.** Linking one is not enough. The limits on memory count a request's bytes on the connection
(`internal/port/meter.go`), so they must first be taught to charge what it is unpacked to.

**Tests.** `TestAStorageNodeCanReadRequestsThatAreCompressed` in `internal/lab/checks/clienttest` is marked
as expected to fail. It looks only at what the program links.
