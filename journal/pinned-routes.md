# Pinned routes

Under TLS, each request to a range with a dead replica needed a lookup, so a dead zone would have sent the leader millions a second. Now a live replica has the route pinned,
under a lease in the oracle's time. On real processes, reads beside a dead node then cause no lookup, but this has not been run at the target's size.

## The problem

A gateway must not believe a thief about a range that has left its node ([former-replica](bugs/former-replica.md)). Let the thief be T, and the other replicas H and D. If D is
silent, H's word proves nothing: to the gateway and to H, a dead D looks the same as one that has moved the range with T. So no way of counting replicas can help.
Something must stop the range from moving without H.

## The options

Only the last was built.

| option | objection |
|---|---|
| Count the node that answered, so that two of three suffice. | That node is the one in doubt. |
| Batch each gateway's lookups. | A gateway of 10,000 has too few requests at once. |
| Go by a feed of routes. | It lags, so it only bounds the time. |
| H asks the coordinator for all gateways, one call at a time. | The load is bounded, but at 500 nodes every request waits up to 50 ms for the next call. |
| H asks D's notaries whether D has promised anything since it fell silent. | D may have acknowledged a change just before, and H would need a round for each dead peer. |
| D acknowledges a change that H lacks only after telling H's notaries. | It is exact, and needs no coordinator. But every repair would depend on a dead node's notaries. |
| The coordinator promises H not to change the route without it, until a timestamp. | Chosen. [Package pins](../internal/placement/pins/doc.go) has the rule and the argument. |

A pin shows just what a lookup would have shown. It does not depend on H's role, so it also holds for a learner, and in a joint consensus.

## Wrong guesses

- The first sketch took "I have no such replica" for H's consent. But H could be sent a copy afterwards, and pin the route before the change got in. Only "I hold the new route" stays true.
- With that rule, a thief could put off its own removal by holding a lease. So such a change gets in at once, and the range's next change waits instead.
- Every new leader was to wait out its predecessor's leases. Now the log says whether there may be any, so an ordinary takeover loses nothing.
- Questions for pins first stood in for all plain ones. They need a timestamp, so one slow replica would have stopped reads during an outage of the coordinator.

## What it costs

A gateway takes one timestamp for each question, which its concurrent requests share. A node that is being asked renews its lease under three times a second. The whole cluster
makes at most 10,000 calls a second for new pins, each for up to 4,096 routes.

## What is open

- The first request to each range, in each term of the coordinator, waits for its node's next call. Pinning all ranges of a dead peer in advance would end that.
- A recall voids all of a node's pins, and not only that of the route.
- `spec/pins.pml` has one holder and one range, and no purge. The rules also have scripted tests and mutants in `internal/placement/pins_test.go`, and two tests of real processes in `txntest`.
