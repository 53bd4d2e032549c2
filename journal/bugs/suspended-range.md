# suspended-range: a range that was suspended whole wakes with its lease

**Status:** fixed. The fifth fix, at the end, replaced the second and the fourth, and keeps the third only until an upgrade is finalized.
What is left is an assumption of P4: a machine that the operator names with `--switched-off` is off.

**How it showed.** All three nodes of a range were suspended with their clocks, as a hypervisor does, and
the range was rebuilt elsewhere. They woke where gateways could reach them and the coordinator could not.
They acknowledged a write that the rebuilt range does not have, and a new snapshot read a balance that
had since been overwritten.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A node's lease runs on its own monotonic clock (`internal/store/bancheck.go`). If that stops
on all of a range's nodes, none of them knows that time has passed.

**Fix.** The lease now also ends at a time of the oracle, 40 s after the last accepted heartbeat. A read
or write with a later timestamp needs the coordinator's word. So the old range answers no transaction
that began after the rebuild, and acknowledges no later commit, whatever its clocks did. Writes were
already checked against the oracle's time, but a node that reached the oracle passed that check.

**Second fix.** Nothing that `client-go` sends shows its clock, but it drops a connection that has a stream
open and is silent for 13 s. So a node answers it only if the coordinator has confirmed the node since that
connection's stream of batches was opened (`internal/store/keepalive.go`). On a connection without one, the
word must be newer than the request. A write waits for that before it is proposed, so it can be tried again.

**What failed.** A rule by the age of the connection was weighed first. `client-go` dials four connections
at once, but pings each only from its first batch on, so the idle ones outlast a suspension. And for all
clients the rule would fail `TestWholeRangeServesWithoutTheCoordinator`, whose client dials in the outage.

**Third fix.** In an outage of the coordinator the other storage nodes still answer, and after a rebuild they
do not. A rebuild goes on only once every node that it does not give up has stored its ban, so one that is down or
cut off must come back or be given up. One that was given up has no lease, unless it was suspended too. Release
0.1.0 bans and answers probes in the same way, by its source. So every request now needs the coordinator's word, or
that of the range's nodes and of a majority of its outsiders (`internal/store/outsiders.go`). Those are up to seven
nodes without a replica, spread over the racks. Nodes that share another's certificate count as one.

Its first form took every address from the lists that it fetched. That broke a connection, and
`TestHungNodeAndItsCloneAreNotBothMajorities` failed in 3 of 12 runs. These lists now leave a peer's address alone.

A node that is dead still counts as an outsider until it is removed, since it may return and take the rebuilt range.

**Fourth fix.** An audit of the open bugs found that the lease ignored the wall clock. A hypervisor's agent or NTP may set that right after a
suspension, while the steady clock stays behind. The lease now also ends 40 s after the last accepted heartbeat by the wall clock. This only
shortens the harm, since requests can come before that step. The marked test's case was run once on real processes with the wall clocks set right
on waking, and lost no write. The model is unchanged: there a suspended node keeps its lease for ever, which is still the worst case.

The cost is up to three readings of the wall clock for each request, and one for each probe. A step forward of over 40 s ends a node's lease until its next
heartbeat. Meanwhile the node is not ready, and its ranges need the coordinator's word, so in an outage they stop. Smaller steps shorten the
lease by as much. `TestLeaseEndsByTheWallClockToo` in `internal/store` has a mutant.

**Second reader, of the fourth fix.** The wall clock can only end a lease, so no step makes a node serve for longer than before. A step back
changes nothing, until the clock is set right again, which is a step forward. With the coordinator in reach, the next heartbeat mends it within
half a second, and requests take the coordinator's word meanwhile. The check's `one-clock`, `all-clocks`, `long-outage` and `suspended-ranges`
pass. But in an outage one node's step stops its ranges, even if it only follows them, and that breaks a promise of release 0.1.0. It was not among
the known issues, and is now a case of [refused-in-outage](refused-in-outage.md), with a marked test. The fix stays, since lost writes are worse.

**Why the rest stayed open in 0.1.1.** A whole cluster that wakes cut off, with both clocks behind, sees just what it sees one second into an outage
of the coordinator, and P8 says that it serves then (`TestWholeRangeServesWithoutTheCoordinator`). Five of six nodes
that wake see just what they see in an outage with one node dead, where the check's `long-outage` requires service.

**What was thought to fix it.** Only giving up that part of P8, by asking the coordinator for every such request. That is
one line in `judge`, and was tried. Those fault tests then fail, and no test as strict can replace them. Raw
clients would also stall at every failover, and wait up to 16 ms a request at full size, by calculation.
Until that is decided, switch the lost machines off before a rebuild.

**Cost of the third fix.** A range that reaches neither the coordinator nor most of its outsiders stops at once.
So in a cluster of four or five nodes, one dead node stops all ranges during an outage of the coordinator, and
not only its own. So does a thief's silent node in a cluster of three or four. A leader sends up to seven more probes
in each turn that has a request, and every node up to 24 a second. A cluster of under 25 nodes lists them every 5 s.
With ten nodes in one process on four cores, a lone read took about 0.4 ms instead of 0.2 ms. The cost in
throughput is not known: the runs varied too much, and none was at full size.

The check's scenario `total-loss` cuts three of six nodes off from all other servers, and required their ranges
to serve for 40 s. That is what they see on waking in `suspended-ranges`, so no node can pass both. It
[now requires](../replaced-tests.md#changes-to-the-outside-check-in-run-9) that they serve nothing. `suspended-cluster` shows what is still open.

**Cost.** A request whose timestamp is over 40 s ahead of the oracle waits 5 ms and then for the
coordinator. Each transactional request allocates one context value.

The second fix gives up a part of P8. While a node does not reach the coordinator, it serves `client-go` only
on streams that were open before. A client with none there waits or retries until the coordinator is back, or
the range is handed over. That is one which has been idle for 3 minutes, has lost its connections, has never
used that node, only swaps, or has batching switched off. The last two also wait for the coordinator at every
request, which is up to 16 ms at full size by calculation. Others do so once for each stream. A raw write that
could not be retried ([raw-swap](raw-swap.md)) waits 20 s, and may then end as unknown. Under PD nothing changes.

**Second reader.** Every request was checked for a time that the lease overlooks. `CheckTxnStatus`
tells the time in `current_ts`, which is all that it tells for a reader of the latest version, and
the old range rolled a transaction back on such a request. That time now counts, and the first test
below sends one.

The lease could also outlast the 55 s that a rebuild takes. A fast clock on the node adds up to 10 s to
it, and just after a restore the timestamps that it counts from are 10 s ahead. The rebuild timed only
the uptime, and took the oracle's time to pass as fast. It now waits by both: the leader notes the
ceiling at each heartbeat, and the group's clock must pass that by 50 s (`UnheardFor`). Ordinarily it has
by then. Just after a restore the rebuild takes up to 15 s more, and just after a failover up to 8 s. The
record of a give-up has one new optional key. This was reproduced with a fake group only
(`TestARebuildWaitsUntilTheLeasesHaveEndedByTheOraclesTimeToo` in `internal/placement`).

Another reader checked that bound against the node's lease, and found nothing. On real processes the wait was 44 s
ordinarily, and 57 to 59 s just after a restore. No clocks were stopped in those runs.

The fix had a bug of its own, which failed `TestAnInventedTimestampDoesNotMoveARecovery` in most runs on
crowded cores. A node's first heartbeat could precede its first reading of the oracle. That lease covered no
timestamp, so an outage just then stopped transactions at once. The node now reads the oracle first
(`TestTheFirstLeaseCoversThePresentTimestamps`).

**Second reader, of the second fix.** `rawkv` clients with streams, with none, and that only swap were run on real
processes while the leading member was killed or frozen, and through an outage of 6 s. That was repeated under TLS
with the race detector. There was no error, no race, and no swap that met its own value. But in an outage of 3 s,
a `BatchPut` or `DeleteRange` on a new stream ended as unknown, at a node that had lately restarted. It was refused
after 2 s, and could not be retried. These now wait for 20 s like the other raw writes. No way round the rule was
found by reading, beyond those that are listed above.

**Tests, in 0.1.1.** `TestARangeThatWasSuspendedWholeServesNoNewTransaction` in `internal/lab/checks/safety`, and
`TestLeaseEndsByTheOraclesTimeToo` in `internal/store`, which has a mutant.
`TestARangeThatWasSuspendedWholeAnswersNoStockClient` and `TestStockClientsServeOrWaitThroughAnOutage` in
`internal/lab/checks/safety` use `rawkv`, and `TestAStockClientNeedsAnOlderStreamOrTheCoordinatorsWord` in
`internal/store` has mutants. `TestARawWriteThatCouldNotBeRetriedWaitsForTheCoordinator` is beside it.
The third fix has `TestARangeThatWasSuspendedWholeDoesNotServeBesideTheRebuiltOne`, the tests in `outsiders_test.go` of both
packages, two mutants, and `suspended-outsider` in the model.
`TestAClusterThatWasSuspendedWholeDoesNotServeBesideItsReplacement` is marked as expected to fail.

**Second reader, of that wait.** On real processes, a put, a batch and a `DeleteRange` of new clients all waited through outages of
2.5 s and 3 s at restarted nodes, and succeeded.

**Second reader, of the third fix.** `rawkv` wrote to one range on real processes, with 4, 5, 6, 12 and 40 nodes. Some runs had TLS, one
shared certificate, outsiders of 0.1.0, or a restore. Members hung, singly and all for 8 s, and an outsider hung, restarted, died, and was
removed, added and drained. The leader never moved. Writes failed only as the cost says: with one dead outsider of four or five nodes, in an outage.
Those of its first seconds ended as unknown. With four nodes and without the fix, none failed. In one process, a leader that was cut off
from the coordinator handed over after 6 s if it lacked outsiders, and after 15 s if not. No other way round the rule was found by reading, but
a leader of 0.1.0 does not apply it. With twelve nodes on four cores of a busy machine, one range served about a third fewer reads.

**Fifth fix.** Raw writes are gone, so the lease can cover only requests whose timestamp lies within it. A delayed write with an older timestamp is stopped by
the node's notaries. If too few of those are left, `range recover` refuses until the operator names the machine as switched off. [ban-check](../ban-check.md)
has the design, and why no server could do without that word.

**Tests.** `TestASuspendedRangeThatNothingCouldStopIsNotRebuilt`, `TestARangeThatWasSuspendedWholeDoesNotServeBesideTheRebuiltOne` and
`TestARangeThatWasSuspendedWholeServesNoNewTransaction` in `internal/lab/checks/safety`, the tests and mutants of `internal/store/bancheck`, and `spec/bancheck.pml`.
Nobody but its author has yet tried to break this fix.
