# Breaking keepers, the agent, other engines, spreads and health by node

A model that had written none of the code used each of these from its documents, with a harness like [the earlier one](breaking-lookups-and-refusals.md#the-harness).
All labels and judgements here are model-labelled. There were three members in three zones under TLS. Each case ran once, on a very busy machine, so the times only show stalls.
No timestamp, route or balance was wrong.

## Keepers, at a8758ed9

Gateways took 907,000 timestamps in three runs with three keepers.

| case | outcome |
|---|---|
| A zone's member and keeper are off for 45 s. | No wait was over 24 ms. |
| One keeper, or two at once, start on empty directories. | They replaced their predecessors, with no stall. |
| **All three do, twice.** | The roll stood still, and timestamps stopped at the next failover. That is by design, but the manual and `status` said that an empty directory is enough. |
| A power cut, after which one zone stays off. | No timestamps for the 50 s until it returned. |
| `recover` with one keeper silent. | It asked for `--off-by` and `--disk-lost`, just as with three storage nodes. |
| `restore` with all keepers. | It asked only for the members, and every timestamp was in order. |
| Maintenance of two zones. | The second was refused. |
| A keeper on a member's or a node's directory, at a silent node's address, as another's copy, or with a damaged file. | Each was refused, and harmed nothing. |
| A storage node on a keeper's directory and address. | It was refused, and left a subdirectory. |
| All keepers are drained beside three storage nodes. | No wait was over 55 ms. |
| `meridian ready` on a keeper. | It said "404 page not found". |

The advice and the probe were mended in 4689d61a.

## The agent, at 547a6a9c and 4600f8de

A Python gateway was written from [the page](../../docs/agent.md) alone, and worked at the first try. Three of those, on two agents, took 63,000 timestamps and 37,000 routes amid splits and merges.
The longest wait for a timestamp was 28 ms beside a killed leader, and 55 ms beside a frozen one. A hold outlasted four restarts of the agent and a crash of all members, and ended with its process.
Each of 22 odd or bad requests got an answer or a Goodbye that named the cause, except an Ask that was followed by a half-close. Six bad command lines were refused with a remedy.

The three clients then ran side by side for 35 s, while three leaders were killed and three frozen, and the agent was killed, stopped and frozen three times each.

| client | what its callers did | timestamps |
|---|---|---|
| Java | 100 threads, of which one was interrupted every 2 ms; a quarter of the calls had under 1 ms | 57,000 |
| Rust | 60 threads, which also dropped open calls | 73,000 |
| Python | 4 threads, beside 205 forks inside a hold | 8,900 |

Two things were found:

- **The Python client deadlocked for good,** past its timeouts, once the cyclic collector closed an abandoned generator that had a hold.
- An agent whose certificate was revoked let its callers wait, logged nothing for 5 minutes, and then gave a wrong cause.

Both were mended in f2192594. The first script then ran to its end, and the second was not repeated.

## An engine of one's own, at 2781d7df

An engine of 300 lines was written in a module outside the checkout, from [the page](../../docs/writing-a-node.md) and the kit's documentation. One locked file stood in for its consensus.
`meridian-lab conform` found all 14 duties kept at the first try, as it did for the example, which was built by the page's commands. It named the cause for a command that ends, one that only sleeps, and one that does not exist.

Six such nodes then ran under TLS with three keepers, at 4600f8de. They were split and placed, and repaired after a death and after an emptied disk. A lock that could not be resolved held
collection back, and `status` named it. Collection followed within 10 s of its end. After a `restore`, every range was served again. No merge was ordered.
With zones and no racks, `status` said that any zone can be lost, and a rack cannot.

## Health by node, at 4600f8de

There were 3,000 ranges on six nodes. `status` and `range list` were read at 14 points: with one node cut from two, after a failover and that node's restart beside the cut, with a zone dead, after another failover,
with a third node dead, during a repair, and after each cure. Their counts fitted the fault each time. Maintenance that would have left only the cut nodes was refused, and repair began on time.
The gateways made 347,000 calls for timestamps, 13,000 lookups and 880 commits. Whether a lookup's leader came from a hint was not recorded.

## Spreading a span, at c84dee0e

120 parts were dealt out in 28 s under load, to exactly 60 replicas and 20 leaders on each of six nodes. Decimal, hexadecimal and lettered bounds were cut where one would expect. A file of keys with a byte
order mark, carriage returns and repeats was read rightly, and 15 bad command lines were refused. `--keep 3d` is among those. Two bugs were found and fixed:
[spread-misses-uuids](../bugs/spread-misses-uuids.md) and [spread-called-even](../bugs/spread-called-even.md).

## SPIFFE IDs and budgets, at 1162a21f

Every certificate came from `openssl`, with an empty subject and an intermediate authority. Members, a relay, nodes and gateways served through a renewal of all certificates, a failover
and a `restore`, which kept two revocations. Seven near misses of an admin's ID got no admin's rights. `cert show` names no signer if the authority has no common name.

A repair of ranges of 200 kB into one node had a budget of 2 MB/s. Through five failovers in 63 s it got 1.4 MB/s, and at most 1.8 MB/s between two readings. Bytes in flight were not checked.
