# label-patterns: a gateway's regular expressions fill the leader

**Status:** open.

**How it showed.** Three GETs of `/pd/api/v1/labels/stores` from a gateway made the leader grow by 1.8
GB.

**Cause.** The leader compiles two regular expressions from the query, with no limit on their size, or on
how many requests do so at once (`internal/api/pdhttp/labels.go`). `a{1000}` is compiled into 1,000
instructions.

**What may fix it.** Bound the length of a pattern, and the size of what it is compiled into.

**Tests.** `TestAGatewaysRegularExpressionsDoNotFillTheLeader` in
`internal/lab/checks/safety/unmetered_test.go` is marked as expected to fail. It counts the bytes that
the leader allocates for one request.
