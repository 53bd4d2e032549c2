# refusals-retried: `client-go` repeated some refused requests for 40 s

**Status:** fixed.

**How it showed.** Under TLS, a commit of 45 MB took 48 s with a gateway's certificate, and 6 s with an admin's. A
pipelined transaction, and a raw scan of another column family, failed after 40 s with "Unknown command response".

**Found by** a tester, on real processes.

**Cause.** The client takes a failed call, or an empty reply in a batch, for a sick node. Before a large commit it asks
by itself for a split, which only an admin may.

**Fix.** Each of these refusals is now in the reply, with its reason. Where the client reads no other field, it has the
form of the range's error "entry too large", which the client does not retry.

**Cost.** A gateway's request for a split is now decoded before it is refused, like any of its other requests.

**Tests.** `TestAClientIsToldWhatIsNotImplemented` and `TestAGatewaysSplitIsRefusedInAWayThatEndsItsRetries` in
`internal/store/kvapi`.

**Second reader.** Both first cases pass on real processes: the commit took 8 s, and the pipelined transaction was refused in 61 ms.
A gateway's split was refused in four forms, also with a header that claimed an admin, and the range's epoch stayed. A relay's or
a node's certificate still reaches none of a node's gRPC methods.
