# hidden-streams: one malformed header switches off the limits on memory

**Status:** open.

**How it showed.** A gateway sent one header block with a capital letter in a name, on the highest stream
ID. 50 unfinished requests on that connection then took 790 MB, where the limit is 64 or 128 MiB. A
connection may have 4,096 of them.

**Cause.** The meter in `internal/port/meter.go` takes a stream for new only if its ID is above all that
it has seen. grpc-go does not count the ID of a malformed block, and so goes on accepting lower IDs,
which the meter ignores.

**What may fix it.** Close a connection that begins a stream below an ID that it has used, or meter every
stream that has data.

**Tests.** `TestAMalformedHeaderDoesNotSwitchOffTheLimitsOnMemory` in
`internal/lab/checks/safety/unmetered_test.go` is marked as expected to fail.
