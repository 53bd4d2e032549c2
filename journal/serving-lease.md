# Stopping a range whose replicas are all cut off

The lease remains, but [ban-check](ban-check.md) has since changed what it covers, and who else is asked.

**Summary.** `range recover` lost acknowledged writes if all of a range's nodes were in fact alive
and cut off together, because the [ban check](range-recover.md) asks only those nodes. A node's word
now counts only for 40 s after the coordinator last accepted its heartbeat, and every rebuild waits
that out. Two groups no longer serve one key in such cases, and the price is that storage nodes stop
40 s into an outage of the coordinator.

## How we knew

The documents told the operator to switch the machines off before `--accept-total-loss`, and called
the case undetectable. That rested on a requirement which we had set ourselves, and no promise does:
that ranges serve through any outage of the coordinator.

Working this out showed that the flag is not needed for the loss. The only survivor may run on a
copy of a disk whose original is cut off with the two lost nodes. Those never hear of the copy, so
the three pass each other's ban checks. On 7bd130b the old group took a write after the new one in
both cases. `internal/lab/checks/safety/rebuild_whole_test.go` has them.

## Options

The last two were built. The others were weighed on paper.

| option | why not |
|---|---|
| Remove the flag | At full size, up to one in eight triples of nodes holds all of some range. Those keys would be out of use for good, and the copy would still lose writes. |
| The coordinator's word for every request | It needs no clock, but it puts all storage traffic on the machine that hands out timestamps. |
| One outside node's word for every request | That node may be cut off and given up with the rest. |
| A lease in the oracle's time, checked against each request's timestamp | It needs no clock of the node's, but raw requests have no timestamp. |
| A lease from the coordinator or a majority of nodes | It fails when three of five nodes are given up. |
| A lease from the coordinator, or from a roll call of all nodes that were up (6fec0f7) | It serves through an outage, but see below. |
| **A lease from the coordinator alone** | Chosen. It needs no new message, and no list of nodes. |

## Why the roll call lost

In that design the node with the lowest ID called the roll, the others took over what was left of
its lease, and a rebuild waited only where it thought that a group had no survivor. It passed our
tests. A review by someone else then reproduced these on real processes:

| case | with the roll call | now |
|---|---|---|
| The survivor is a copy, and the cluster has only those three nodes | Two groups, for good | Stopped |
| The first list after a long outage names only the nodes that are back | Two groups, for good | There is no list |
| One suspended node wakes, and lends its old lease | Two groups, for 20 s | Nothing is lent |
| The range shed its survivor unreported, and the rule was then raised | Two groups, since the rebuild did not wait | Every rebuild waits |
| Nodes that a `restore` forgot come back after the rebuild | Two groups, for good | They are given up too |
| A majority of old members confirms the lost nodes after `recover` | Two groups | The same, and now an assumption of P4, as it was of P1 |
| A node restarts, or one link breaks, during an outage | All ranges stop | All ranges stop in any long outage |

The first cannot be mended while nodes serve through an outage, since the three see nothing else. So
the roll call bought service only in outages in which nothing else went wrong, and paid for it with
wrong answers. No transaction can begin in such an outage in any case.

The same review pointed out that a range with one replica asked nobody before it answered, although
the coordinator knows when a copy of its node has started. It now asks the coordinator.

## What a second review found

The lease itself held, but a coordinator that has forgotten something still gave two groups. Each
case is now a test in `rebuild_forgotten_test.go`.

| case | what changed |
|---|---|
| Survivors did not ban a forgotten node, since it had no record. A rebuild of other keys gave such nodes up unseen, and their own ranges could never be rebuilt. | A survey lists each node's peers, and one that has no record must be named like any other. |
| A node of a layout holds keys before its first incarnation, and was let in after the rebuild. | It counts as forgotten. |
| An older backup was restored while the only survivor was down, and the lost nodes were taken back for good. | Heartbeats carry bans, and the leader shuts those nodes out. |

For the last case we first gave the nodes up for good, on the word of half of the certificates
(f43fedc). A third review showed that this was both too much and too little. An old ban on a spare
node destroyed a pair that had rightly been serving since, and under TLS a lone survivor was not
enough. Now one node's word shuts a node out, but only one that this generation has never heard, and
revoking the accuser's certificate undoes it. That review also found that an invented peer could be
neither left out nor named, which stopped the command for good.

On crowded cores the test of this failed in 5 of 8 runs: a node that was shut out could still report
its old range, whose route then kept out the rebuilt one. Such reports are now refused.

A fourth review found two gaps in which a banned node was heard once, and so never shut out. A node
that the restore had forgotten had no record to mark, and is now marked as it registers. And
revoking one accuser let the node in for a second, although others had banned it too.

## Prices

- Raw clients lose service 40 s into an outage of the coordinator. So do all clients if gateways
  reach the coordinator and none of a range's nodes does.
- While one node is without the coordinator for over 40 s, requests to its ranges wait 5 ms for its
  answer and then ask the coordinator.
- `range recover` waits for 45 s after it has given the lost nodes up, and a change of leader
  [lengthens that](bugs/rebuild-starved.md).
- Every request to a range with one replica waits for the coordinator. A node paces those calls, so
  with 320 nodes that is up to 16 ms, by calculation.
- A request reads the clock twice more, and the answer to a probe reads it once.

## What is still assumed

For a request that carries no recent timestamp, the clock of one of the range's lost nodes runs,
or half of the range's outsiders were not suspended with it
([suspended-range](bugs/suspended-range.md)). A rebuild that has a true survivor does not assume
this. The leader's clock is no longer trusted alone ([fast-clock](bugs/fast-clock.md)).

After going back to before a rebuild, a range that had no survivor stays stopped until some node that
took part has been heard. Any other waits by itself
([restore-before-rebuild](bugs/restore-before-rebuild.md)).

Neither the models nor the simulators cover a rebuild.
