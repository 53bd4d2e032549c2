# Rebuilding ranges that have lost a majority

**Summary.** A range that lost two of its three disks stopped for good, although a copy was left.
`meridian range recover` now seals every surviving replica of such keys, and turns the best one into
a new range with one voter. Lost nodes that still run are stopped by a check on every request, which
uses no clock, and ballots keep a second run from making a second range.

A [serving lease](serving-lease.md) was later added beside that check, for groups with no survivor.
It brings back a wait of up to 45 s, and limits how long ranges serve without the coordinator.

`internal/placement/rebuild/doc.go` has the protocol. To *seal* a replica is to stop it for good, so
that its log cannot change. A *ballot* numbers one attempt, as in Paxos. A survivor *bans* a lost
node by refusing all its messages from then on. The options below were weighed by argument, and of
the rejected ones only the lease was built.

## Options

**Force the old group, or make a new one.** TiKV forces a survivor to lead, commits its log, and
removes the lost voters. That must be done right for every state that a range can be in: a joint
configuration, either side of a merge, a learner, a split that only some have applied. We treat a
sealed replica as nothing but keys and a log. The choice is made for each key, so survivors that
disagree about bounds need no special case, and messages of the old group find no recipient.

**Which replica is best.** Applied indexes would be the obvious measure, but a follower applies an
entry only after the client has its answer. So the last entry decides, as in an election, and the
rest of the log is replayed. Replaying at the seal would be simpler. But an uncommitted split from
an old term would then raise a worse replica's version, and make it win.

**Nodes that are only cut off.** Two such nodes cannot tell their situation from a dead coordinator
and a dead third node. Either they stop in both cases, or they serve in both.

| option | why not |
|---|---|
| Only trust the operator | A switch that fails looks just like two dead machines, and then writes to the old group vanish. |
| Demand a refused connection | A machine without power refuses nothing, and a firewall refuses for a live one. |
| A lease from the coordinator alone | Every range would stop whenever the coordinator is down. |
| A 40 s lease from the coordinator, or from all of the range's other nodes | Built first. A pair that is suspended with its clocks wakes with its lease, and serves. |
| Have the coordinator log that a silent replica is no survivor, as Kafka shrinks its in-sync set | The pair would then need no coordinator. But a rebuild from that replica would be unsafe again, and a lagging survivor is a common one. |
| **For each request, the word of all the range's other nodes, or of the coordinator** | Chosen: the ban check. |

The word must be obtained after the request arrived, as for Raft's ReadIndex. Before a rebuild makes
any range, the coordinator has given the lost nodes up and every survivor has banned them, so
neither word can be had. The lease, its deadline in the log and the command's wait of 45 s are gone.

The probes are between nodes, not replicas, and are answered outside the node's loop. So a replica
that lags, waits for its copy or has a slow disk costs nothing. These are the prices:

- A range with a dead node stops as soon as its leader loses the coordinator, and not 40 s later. No
  design without a clock can avoid this: it is exactly what the suspended pair sees. Transactions
  have no timestamps in an outage anyway. A leader that is cut off alone hands such ranges over
  after 5 s, and a failover of the coordinator pauses them.
- Each turn with requests sends one more small message to each peer concerned, and gets one back. A
  read waits for the slowest node of its range, or for 5 ms and then the coordinator.
- While a node is dead, its peers call the coordinator. Each has one call in flight, and pauses for
  50 µs for each node in the cluster, so that all together make at most 20,000 calls a second. With
  320 nodes, a busy range that has lost a node therefore waits up to 16 ms more until it is
  repaired. These two figures are computed, and have not been measured at full size.
- On one machine with twelve nodes, the bank's quiet median rose from 9.1 to 10.8 ms, and its p99
  from 18.7 to 23.3 ms. Repair was no slower. That is [one pair of runs](runs/after-the-rewrite.md)
  on a quiet host, of builds that differ in more than the ban check.

**A plan in the log, or ballots.** A logged plan must be amended when a further node dies halfway.
With ballots, each attempt starts from what the nodes hold, and an interruption is not a special
case.

**Keys with no survivor** stop the whole command, and not only their own part. Giving up the nodes
would destroy those keys' only hope.

**Routes.** The coordinator does not write them. A new range reports, and the rule of
[corroboration](corroboration.md) now counts a node that was given up for good as having no
objection.

## What we got wrong

While there was a lease, we first waited it out before giving the nodes up, so that one which
returned meanwhile would lose nothing. But a new leader cannot know what its predecessor last heard.
In the first run by hand, on a busy machine, two changes of leader started the wait again twice. So
the nodes were given up first, and the end of their lease was logged on the cluster's uptime.

A review by someone else then found these, each of which is now a test:

- A `restore` from before the rebuild took the lost nodes back, and a read returned the old value.
  We had only written "take a backup". The survivors' bans now carry over (`recovery/banned.go`).
- A route that names a survivor does not show that it is still in the group. With a lost report, or
  no route, two groups each acknowledged a key's first write. Such keys now need
  `--accept-total-loss`.
- One node's 10,000 overlapping replicas made a dry run allocate 2.3 GB, and a node could hold up
  the command for ever without being named.
- A pair that is suspended with its clocks keeps its lease, and acknowledged a write after the new
  range had. We wrote that no protocol could close that, since the pair cannot tell its case from a
  partition that has just begun, and listed it as a limit. That was wrong. It only shows that the
  pair must not serve in either case, and we had taken for granted that it must. The ban check
  closes it. The storage node's simulator runs the check, but has no rebuild among its faults.

The independent check then found a stock `txnkv` client that retried one key for ever. The rebuild
had lost a commit, and so brought back a primary lock. The client had cached that transaction's
outcome, and never asks about such a lock again. We first told operators to restart their gateways.
Now a node whose prewrite meets an expired primary lock proposes the `CheckTxnStatus` that the
client leaves out. Doing it within the prewrite, by that request's own timestamp, would not have
been enough: the transaction that is stuck usually began before the lock expired, and keeps its
timestamp.

## What a stolen store certificate can do

It cannot start a rebuild, or call another node's part of one. In a survey its word counts only for
keys whose route names it, or of which no named node has a replica. A route from before a
`recover` names no node ([rebuild-old-route](bugs/rebuild-old-route.md)). It can hold the command up,
by not answering, by claiming to hear a lost node, or by claiming a later replica. The refusal names
it, and it can then be stopped and named as lost.

## Limits

- A range whose replicas are all cut off together passes its ban check. It is stopped by the
  [serving lease](serving-lease.md), which was added later and does involve a clock.
- A certificate that registers many nodes can still make a survey costly, since each is bounded
  apart.
- It has not been run at full size.
