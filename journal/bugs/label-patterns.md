# label-patterns: a gateway's regular expressions filled the leader

**Status:** fixed.

**How it showed.** Three GETs of `/pd/api/v1/labels/stores` from a gateway made the leader grow by 1.8
GB.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The leader compiled two regular expressions from the query, with no limit on their size, or on
how many requests did so at once. `a{1000}` is compiled into 1,000 instructions.

**Fix.** A pattern may have 256 bytes, and 256 parts once its repetitions are counted. That is checked
before it is compiled. At most two such searches run at once. No other request takes a regular
expression.

**Second reader.** The bound was read for nested repetitions and large classes. Nothing was found.

**Cost.** A larger pattern is refused.

**Tests.** `TestAGatewaysRegularExpressionsDoNotFillTheLeader` in `internal/lab/checks/safety`, and
`TestOnlySmallPatternsAreCompiled` in `internal/api/pdhttp`.
