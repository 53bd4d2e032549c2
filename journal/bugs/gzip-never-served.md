# gzip-never-served: `client-go` with its gzip option is never served

**Status:** fixed.

**How it showed.** With `grpc-compression-type` set to `gzip`, a `Put` failed after 41 s with `EOF`. Without
it the same call took 0.1 s.

**Found by** a tester, on real processes.

**Cause.** `meridian-store` linked no decompressor for gRPC.

**Fix.** Every gRPC server of ours now unpacks requests itself (`internal/port/gzip.go`). A
request is held to the size that its trailer claims, and that to 16 MiB. Those of over 32 KiB take turns, two
at a time, and wait in their packed form. Each is then charged to its sender at its full size.

**What failed.** Only linking gRPC's decompressor was not tried. It unpacks the requests of all streams at
once, before any is charged. It also compresses the answers, whose charges the meter would then never give back.

**Second reader.** On real processes, any gateway could exhaust the memory of a member or a storage node with
5 MB of compressed requests. That is fixed: see [unended-request](unended-request.md). The stock
client is still served with its option.

**Cost.** Answers are not compressed.

**Tests.** In `internal/lab/checks/clienttest`, `TestAStorageNodeCanReadRequestsThatAreCompressed` looks at what
the program links, and `TestClientGoIsServedWithItsGzipOption` runs the stock client. `internal/port/gzip_test.go`
has the limits.
