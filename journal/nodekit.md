# A library for any storage node

An adopter's own storage node had to be written from the wire format and our source, and it then got no garbage collection, because one
unrelated field decided whether a node counted as ours. We moved what every node needs into the public module `nodekit`, in two layers,
and made nodes declare their abilities one by one. `meridian-store` runs on the lower layer, and an engine of 234 lines on the upper one is
placed, split, repaired, restored and collected by a real coordinator under TLS.

## The problem

A toy node of 660 lines, written from `docs/extensions.proto`, was placed and repaired at the first try. But most of its lines were
protocol: finding the leader, tuples packed by hand, fences, digests. Its author took the order of calls from PD. With the field
`corroborates` it was given notary seats that never filled. Without it the safe point never moved.

The same logic was in `meridian-store`, as methods of `store.node`, which had 325.

## What an engine sees

| option | for | against |
|---|---|---|
| **One small interface for all,** `meridian-store` included | One path. | The reference node reads its replicas on one loop without a lock, stores the fence in the turn's batch, adds stamps and letters to each heartbeat, and has five tasks of its own with each leader. The interface would need a hook for each, and a stranger would have to read past them. |
| **Only the event-loop interface** | Nothing is wrapped. | It has over 25 methods and a rule about snapshots. Nobody would call that small. |
| **A second, simple implementation** beside the reference node's | No risk to that node. | Digests, receipts and demanded checks would be written twice, and only one copy would be simulated. |
| **Two layers** (chosen) | The hard logic is written once, and is simulated. A stranger implements 7 methods. | The lower packages must be public, since another module imports them. |

None of the losers was built. They were weighed on the code as it stood.

The lower layer is `uplink` (the session), `reporter` (what to report, with no I/O), `coord`, `copygrant` and `locksearch`. The upper layer,
package `nodekit`, stands in for the event loop with one mutex.

Smaller choices in the upper layer:

- **The kit finds changes itself.** The first sketch had a channel of changed ranges. An engine that forgot one would have left a route
  wrong for 30 minutes. The kit instead compares each range's fingerprint with its last report, at every heartbeat. `Changed` only saves the half second.
- **`Led` returns a slice, not an iterator.** An iterator would hold the engine's lock while the reporter asks about the range it has just yielded.
- **A step comes with its result.** The rules for epochs were nowhere in the documents. `Step.After` has the bounds, epochs and IDs to store.
  `rangedesc` has the same rules for the reference node, over PD's types and with its merge protocol, so those few lines exist twice.
- **`CheckLeader` is required.** A node that cannot make quorum checks is simply believed after a recovery. That is no safe default.
- **A copy is an object that paces.** A rate in the step would leave renewals, pauses and the lists for the next coordinator to each engine.
- **`Join`, then `Run`.** An engine needs its node's ID before it can open. Registration waits for `Run`, which sees the engine's abilities.
- **The kit keeps one file.** An interface for storage would let the ID and the data part ways more easily, and most engines have a directory.

## What could move

We expected to move `internal/pdext` whole. It imported `leadership` for the fence, and so Raft, and `port`, and so Pebble's file system. It was
cut in two: `nodekit/protocol` has what any node may say, and `pdext` keeps incarnations, notaries, pins, the roll and rebuilds.

`rangemap.Range` and `leadership.Fence` are now aliases of types in `nodekit/model`, which spared 500 files an edit. The price is three fields of the range
map in a public type, so package `nodekit` has a `Range` of its own.

The module requires no other of ours, like `client` and `stockclient`, so that it can be taken at any commit. It therefore lacks the client's
vote of the seeds. An empty node instead refuses to join while its seeds name two clusters. The reference node passes the vote in.

## Abilities

There are eight, one for each thing that the coordinator used to infer from `corroborates` or from an incarnation. The old field now stands for all
eight, and the reference node's record in the log and in the roll has the same bytes as before. A node with fewer sends only the new field, so release 0.2.0
takes it for TiKV, which is safe. That is why the record's new key waits for no format level.

## What it cost

The reporter calls the node through an interface, and makes a closure for each report. We timed both on the loop of a node that was given 48,000 replicas, 16,000 of them
led there. Each figure is the median of 15, in ms. The two builds ran in turn, on three cores of a saturated machine, so the noise is larger than any difference.

| work | before, run 1 | run 2 | run 3 | after, run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|
| Begin a stream, and make its digest | 64 | 66 | 63 | 59 | 61 | 54 |
| Queue and describe every range | 49 | 54 | 48 | 53 | 53 | 45 |

The path of a read or a write has no new call. We did not time the bank.

`store.node` lost 29 methods. We had hoped for more, but most of its 325 are Raft, copies, merges and the guards of format level 1, which no other node shares.

## Wrong guesses, and what is left

- We gave an empty directory the reference node's way of replacing the node at its address. The first real test hung: the coordinator
  believes such a claim only if the process answers a probe at that address, and the kit owns no port. An operator must run `meridian node remove`.
- A node of the kit lists the copies that it sends on an earlier coordinator's orders, but cannot tell whose orders its incoming ones are. While it
  has any, it sends no list, as TiKV does.
- It does not pass on the signed confirmations of peers that are cut off, nor give the verdict that it has left a range.
- It learns of no revocation, and believes a member's certificate until that expires. One member's list would be a few lines, but a thief would leave itself off that, and could list the honest members. The sound way is
  the client module's package `revoked`, which this module may not import.
- It keeps no roll. [Keepers of their own](keepers.md) do.
- Only its parts below are simulated. The upper layer has unit tests, mutants, and four tests against a real coordinator, whose engine replicates nothing.
  [The conformance test](conformance.md) runs one that does.

## Against 0.2.0

The library must not slow the reference node, and [a read now waits for longer](bugs/forgotten-commit.md). So 34cd99f6 and 2acfc622 ran alternately, three times each, on an idle EPYC VM of 32 cores.
Each ran `meridian-lab dev --no-load --ranges 48`, and then `bench bank --accounts 20000 --duration 5s`. No balance was wrong.

| tellers | 0.2.0: transfers a second | 2acfc622 | 0.2.0: median, ms | 2acfc622 |
|---|---|---|---|---|
| 256 | 584, 618, 613 | 705, 719, 758 | 81, 75, 71 | 68, 62, 64 |
| 8 | 177, 198, 192 | 212, 219, 216 | 48, 42, 44 | 30, 29, 30 |

So the whole is 10 to 24% faster. We did not find out which change gains that. The cores were not saturated, as they were when the read's wait cost 18% by itself.
