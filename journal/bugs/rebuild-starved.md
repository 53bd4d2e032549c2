# rebuild-starved: `range recover` never ends while leadership moves more often than every 45 s

**Status:** fixed.

**How it showed.** On saturated cores the leaders handed over by themselves 8 times in 205 s. The command
began its wait again after each, and 8 ranges stayed down. `member handover` every 30 s does the same.

**Found by** a tester, on real processes.

**Cause.** The leader counted the lost nodes' silence from the start of its own term at the earliest
(`UnheardFor` in `internal/placement/givenup.go`).

**Fix.** Once the nodes are given up for good, the leader logs the cluster's uptime with their IDs and the
generation. It logs the uptime every 2 s during the wait, and a later leader counts on from there.

That is safe for these reasons:

- A lease runs from when its heartbeat was sent, and needs an answer that a quorum has confirmed.
- No heartbeat that is sent after the logged time gets one. Earlier leaders have lost their quorum, and
  this one and all later ones have the give-up in their logs.
- The uptime leaves out the time without a leader, so it is never ahead of the leaders' clocks.
- The record counts only for the same nodes, and only in its generation, since a restore can undo a give-up.
- Half of the live nodes must still agree by their own clocks ([fast-clock](fast-clock.md)).

A carried wait is also 10 s longer, because several clocks have timed it.

**What failed.** Holding back automatic handovers during the wait would leave failovers and the operator's
handovers, and keep a sick leader. That was not built.

**Second reader.** On real processes, with a handover every 12 s, a rebuild took 58 to 60 s, with and
without TLS. A leader of release 0.1.0 does not advance the wait: 106 s if it leads every other term. One hole was found.
If a long-standing leader died within a second of the give-up, the logged uptime was far behind the record,
and no wait was carried until it had caught up. After a term of 100 s, the rebuild took 173 s. Both are
now logged in one entry, and it takes 59 s (`TestAGiveUpLogsTheUptimeThatItIsTimedBy`).
Another reader repeated that run (61 s), and found by reading that the logged uptime still only rises.

**Cost.** One new record in the log, which release 0.1.0 ignores, and about 28 commits for each rebuild.
A term of under 2 s adds nothing to the wait.

**Tests.** `TestTheWaitOfARebuildIsCarriedAcrossTerms` in `internal/placement`. On real processes, the
outside check now ends a rebuild amid handovers, and `total-loss` still finds the wait long enough.
