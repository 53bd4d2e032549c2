# query-flood: large route queries got past a member's limit on scans

**Status:** fixed.

**How it showed.** On real processes, with 5,000 ranges. A `gateway` certificate asked `QueryRegion` for all of them on each of 32,000
streams, and read no answer. The member had reached 2,571 MB when the attack was stopped. The same flood of `ScanRegions` took 894 MB.

**Found by** a second reader, who [tried the threat model](../runs/threat-model.md).

**Cause.** An answer is charged to its caller only once it is built. So an identity may run only 64 scans at once, but a query, whose
answer can have 32,768 routes, had no such limit.

**Fix.** A query of over 64 lookups waits its turn with that identity's calls of `ScanRegions`. The same attack then took 1,010 MB,
garbage included.

**Cost.** Under TLS, gateways that share a name share those 64 turns. Smaller queries are not affected.

**Second reader.** The flood took 1,144 and 1,161 MB. By reading, a turn is given back on every path, and is not held while an answer waits to
be read. A flood of small queries for ranges with very long bounds was not tried.

**Tests.** `TestLargeRouteQueriesDoNotFillAMember` in `internal/lab/checks/safety`.
