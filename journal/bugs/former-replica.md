# former-replica: a thief keeps a gateway's traffic for a range that has left its node

**Status:** fixed.

**How it showed.** A gateway wrote a key through `client/txn`, and the range was then moved off the node that had served it. That node's
replies were changed to plain successes. The gateway's next `Put` succeeded, and no other client could read it.

**Found by** a model's second reading of `client/txn`, on real processes under TLS. The thief is played on the client's side of the wire.

**Cause.** A route is kept until a node refuses it, and a thief refuses nothing. The client had the coordinator confirm a route only before it
believed the outcome of another transaction. So the thief kept every key that any cached route had ever given it. That
included both halves of a range that had since been split.

**Fix.** Under TLS, every answer that `client/txn` would believe needs a [route check](../../client/routecheck/doc.go) that began with its request.
That is in the one function that calls nodes, so it covers reads, scans, prewrites, commits, outcomes, garbage collection and final refusals. The route's
other replicas are asked beside the request, and the coordinator only if too few of them agree. Nothing is stored, so a change of leader costs nothing.
A node of 0.1.1 lacks the method, and counts as one that does not agree.

The first version gave the replicas up after 50 ms, and then waited only for the coordinator. The promise check found that one late replica thus stopped
reads for a whole outage of the members. Now whichever answers first counts, and the replicas are asked again.

The other options were only weighed on paper.

| option | objection |
|---|---|
| Ask the coordinator after each request. | A fleet makes millions of requests a second. |
| Let routes expire, or have a node show the coordinator's signed and dated list of its ranges. | It only bounds the time. |
| Have the coordinator tell gateways which nodes have lost ranges. | It is exact only if each timestamp carries that news, or if a removal waits for the gateways' leases. A count for each node empties the caches whenever the planner works. A list of ranges is a feed of routes, which does not exist yet. |
| Take the word of any one other replica. | It may be the one that missed the move. A thief as leader can see to that, by sending it nothing. |
| Take one replica's word while the other is silent, or while the coordinator is busy. | The same hole opens with one more fault, or under load. |
| Read only the replica's applied epoch, outside the node's loop. | A follower helps to commit a change before it applies it. And an old disk, or a node that `range recover` gave up, has an old epoch. |
| Count nodes, and not certificate names. | One stolen certificate can register all the nodes of a range, or answer at addresses that they have left. |

**What it costs.** A request makes two more calls, unless it shares them with concurrent ones. Each makes its node ask its notaries, in the round that a
follower makes for a read anyway. Outcomes no longer need the coordinator.

One gateway used random keys in 24 ranges for 2 s a row. It shared three cores of a busy machine with three members and six storage nodes, and the builds alternated.

| operations a second | without checks: run 1 | run 2 | run 3 | with checks: run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|
| puts, 1 at a time | 94 | 69 | 82 | 44 | 67 | 74 |
| gets, 1 at a time | 675 | 529 | 635 | 282 | 458 | 479 |
| puts, 32 at a time | 488 | 509 | 625 | 305 | 585 | 510 |
| gets, 32 at a time | 3,063 | 3,583 | 3,077 | 1,534 | 2,971 | 2,533 |
While one replica of three is down, each request to that range costs a lookup. With one node of 500 dead, that is 0.6% of the requests. With a zone dead it
is all of them, and payments are then limited by the leader's rate of lookups. No cheaper evidence exists: to a gateway and one honest replica, a range whose third node
is dead looks the same as one that the thief and the third node have moved elsewhere. A feed of routes that is tied to timestamps would remove this cost.
[Pinned routes](../pinned-routes.md) have since removed it in another way.

**What is left.** The thief can answer a request that began before the range left. That looks the same as a lie which it told while it had the replica, and
which was slow to arrive.

**Tests.** `TestANodeTakesNoWriteForARangeThatHasLeftIt` and `TestANodeIsNotBelievedAboutAPieceThatHasLeftIt`, in `internal/lab/checks/txntest`, play
the thief. `client/routecheck` tests the counting, and `internal/store/routecheck_test.go` each reason for which a replica must not agree. Each has mutants.
