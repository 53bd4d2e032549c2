# The ban check, with timestamps and notaries

**Summary.** Four guards against a suspended range had not closed [suspended-range](bugs/suspended-range.md), and had [stopped service in outages](bugs/refused-in-outage.md).
Now the lease covers only a request whose timestamp lies within it, the notaries' round stops the rest, and a rebuild refuses if it would leave too few notaries. Both bugs
are closed, a dead replica no longer needs the coordinator, and the price is a flag that the operator must sometimes give.

## How we knew

Each guard guessed at something that a raw request did not say: the outsiders at whether the cluster had moved on, the keepalive rule at the client's clock, and the wall-clock
lease at a hypervisor's habits. Once raw writes were gone, every write had a timestamp.

## What each kind of request needs

| request | what stops it after a rebuild |
|---|---|
| A timestamp from after the lease, or none | The coordinator, which it must ask. No clock and no operator is trusted. |
| A read with a timestamp within the lease | It need not be stopped. No transaction can commit at such a time in the new range. |
| A write with a timestamp within the lease | The notaries' bans. A delayed commit of a primary key would otherwise be acknowledged, and its other keys committed, after the operator's audit. |

## The options

| option | result |
|---|---|
| Every write asks the coordinator | Not built. It closes the bug with no flag, but each step of a transaction waits for a paced call: up to 25 ms at 500 nodes, by calculation. |
| Notaries, and every live node of the range | Not built. A replica 30 ms away, or one that has just hung, would send each request to the coordinator. |
| Notaries alone, whatever their leases | Written first, and never run. By reading `TestOneRunningClockStopsAWholeRange`, two suspended nodes of three would then serve beside a third whose lease had ended. `no-lease-for-vouching` in the model shows it. |
| Notaries that hold leases, and a majority of the range that does | Chosen. |

The range's own probes add little now. They matter only if the operator is wrong, and the leader and most of its notaries were suspended while most of the range was not
(`no-probes` in the model). They cost a message to each follower in each turn, and could ride on Raft's own messages.

## When a rebuild refuses

No node can tell these two executions apart. In the first, the coordinator has been down for a second. In the second, the node and most of its notaries were suspended with their clocks, given up,
and have just woken. It must serve in the first, so the second must not happen, and only the operator can see to that. So the command counts each lost node's notaries that it cannot
tell to ban that node, and asks for `--switched-off` if they could be a majority.

With five seats it counts one more, for a notary that forgets its ban. A first design did so only if a notary had been restarted, since only then can it be a copy. But a notary's disk can
also be put back after the rebuild, and in production every node has been restarted. So the flag is needed once two of a node's notaries are lost with it. Losing any two nodes never needs it,
except that notaries which were removed while the node was away count too. Losing three of six does, and so does losing a zone and one more node.

If the operator is wrong, this design is weaker than the outsiders were in one way. Three suspended nodes of four were stopped by the fourth, and are not now, because they are a majority of each other's
notaries. The same majority is what lets four nodes serve in an outage with one dead. The command refuses in that case, where it used to go on.

## Until an upgrade is finalized

Nodes then have no notaries. The keepalive rule and the wall-clock lease are deleted all the same. What they still stopped was a delayed write to a range with no survivor, and the command now
asks for `--switched-off` whenever it finds such keys. The outsiders stay, for writes only, because a range may have shed its supposed survivor without reporting it. In that case, with most
outsiders suspended too, 0.1.1 stopped `client-go` by its keepalive and this release does not.

## What it costs

| | 0.1.1 | now |
|---|---|---|
| Probes in a turn that has a request, with three replicas and ten nodes or more | 9 | 2 |
| Further probes of each node in a second, with 25 nodes or more | 24 | 0 |
| Calls to the coordinator for a request beside a dead replica | 1 | 0 |
| Calls to the coordinator for a read of the latest version | 0 | 1 |

These are counted from the code, and tests hold the new figures of the first, third and fourth rows. Requests that wait together share a call. The notaries' round is not counted, since
every read and write makes it anyway; [notaries](notaries.md) has what that costs. A write to a range of one replica is the exception: it now waits for that round, and no longer for the coordinator.

## What was not done

- The model has one rebuild, and up to three changes of seats. Restores are in `rebuild.pml`, which takes the notaries' refusal as given.
- The storage node's long simulator has no rebuilds. `TestNoLostNodeAnswersOnceTheOthersHaveBannedIt` runs random scenes of its own, in simulated time.
- Nothing was measured at full size.
