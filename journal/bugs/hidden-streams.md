# hidden-streams: one malformed header switched off the limits on memory

**Status:** fixed.

**How it showed.** A gateway sent one header block with a capital letter in a name, on the highest stream
ID. 50 unfinished requests on that connection then took 790 MB, where the limit is 64 or 128 MiB. A
connection may have 4,096 of them.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The meter in `internal/port/meter.go` took a stream for new only if its ID was above all that
it had seen. grpc-go does not count the ID of a malformed block, and so went on accepting lower IDs,
which the meter ignored.

**Fix.** The meter counts every stream that it does not know, and leaves it to grpc-go to refuse an ID
that is reused. And no handler runs for a call that the meter has missed, for whatever reason.

**Second reader.** The meter was read for reused IDs and for headers on a stream that has ended. Nothing
was found.

**Cost.** None.

**Tests.** `TestAMalformedHeaderDoesNotSwitchOffTheLimitsOnMemory` in `internal/lab/checks/safety`.
