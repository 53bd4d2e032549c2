# Breaking lookups, reports and refusals

A model that had written none of the code tried to get wrong answers, stalls and false statements from the real programs. All labels and
judgements here are model-labelled. Each case ran once unless it says otherwise, on four cores of a busy machine, so the times only show stalls.

## The harness

Each server and each process of gateways had its own network namespace. Unless a row says otherwise there were three members in three zones, a relay and three to five
storage nodes, under TLS. Ranges were split, merged and moved about twice a second. The gateways were uneven, and one in five used only TCP. Some were of 34cd99f6.

All processes shared one table in memory. Each answer was checked against what any of them had received before the request:

- A timestamp is higher. At the end, none was given twice.
- A route from `Router.Refresh` holds its key, and neither the key's version nor the range's epoch has gone back. Keys had 4 to 3,000 bytes, and a tenth of the calls were cancelled within 3 ms.
- Ten accounts in different ranges sum to zero, and a counter has each acknowledged commit once.

Planted errors were caught: a repeated timestamp, a cached route, and half a transfer.

## Lookups as datagrams, at be9a5364

No answer was wrong.

| fault, left in place | longest lookup, ms | longest wait for a timestamp, ms |
|---|---|---|
| none | 56 | 42 |
| 5% of datagrams lost, each way | 143 | 73 |
| 30% lost | 120 | 306 |
| 30% repeated, up to 3 s later | 105 | 72 |
| each delayed by up to 80 ms, so reordered | 150 | 274 |
| all datagrams lost from one moment on | 75 | 702 |
| the leader killed, beside loss, repeats and reordering | 179 | 97 |
| the leader frozen, likewise | 349 | 146 |
| the leader cut from the members only, likewise | 181 | 127 |
| the gateway cut from the leader | 193 | 69 |
| **the gateway cut from all members, but not from the relay** | **14,490** | 118 |

The last row is as bad with the client of 34cd99f6. Routes wait until the roster is 8 s old, and then each costs a TLS handshake through a tunnel. Their median
stayed near 100 ms, and ten such gateways raised the median wait for a timestamp from under 1 ms to 4 ms.

Members on `0.0.0.0` and `[::]`, with several addresses each, answered datagrams at the addresses that they advertised, in IPv4 and IPv6. When a gateway's
preferred IPv6 address changed, its lookups moved to the connection within 104 ms.

## What operators are told

Two false statements were found and fixed: [gateway-list-skips-unheard-frontend](../bugs/gateway-list-skips-unheard-frontend.md) and
[range-list-shows-old-load](../bugs/range-list-shows-old-load.md).

These held:

- `gateway list` gave the waits so far through an outage of 16 s, and the whole wait afterwards.
- `status` named a gateway that was cut from the storage nodes after 8 to 16 s, and was HEALTHY again within 6 s of the cure.
- In Chromium, the dashboard marked an outage, its own member's pause, and ranges without a majority as unknown.

These were seen once each, and were not followed up:

- Just after two members woke from a pause of 16 s, `status` said that writes to their disks "fail or are slow".
- In that outage it called the one running member sick, for 12% of lost polls. That member had been cut from the leader 16 s earlier.
- 14 s after a member woke, a note said that no UDP gets through from the relay to it. Nothing blocked that link.
