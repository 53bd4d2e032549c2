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

Planted errors were caught: a cached route, half a transfer, and a repeated timestamp.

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

**Mixed releases.** A cluster of 34cd99f6 was upgraded one process at a time, changed its leader five times between old and new members, and was partly rolled back.
No lookup took over 150 ms. Transactions of both clients waited 5.5 to 5.9 s during the handovers, which came a second apart beside splits and merges. That was not traced.

**Lingering.** With all frontends on one core and 435 gateways, the frontends' intervals reached 5 ms. The leader was killed, and the next one frozen. All of 2.5 million answers
were in order, and no request of a running gateway waited over 710 ms. The intervals were zero within 3 s of the load's end. The run did not record how much of an interval was linger.

## Sessions without connections, at f8137c65

These runs had no TLS, since only such gateways used tickets then. No answer of 790,000 was wrong, but two stalls are new. A lookup's retries are now all datagrams.

| fault | longest lookup, ms | longest wait for a timestamp, ms |
|---|---|---|
| all frontends crash and restart | 444 | 282 |
| the gateway's firewall starts to reject UDP | 248 | 77 |
| the gateway gets another address | 5,673 | 272 |
| all datagrams lost from one moment on | 1,318 | 1,025 |
| **30% of datagrams lost, each way** | **6,042** | 1,112 |
| **datagrams of over 900 bytes vanish, and routes have long bounds** | **no answer in 24 s** | 18 |
| the same at dca331d7, with connections | 103 | 18 |

The packages for tickets, openings and admissions were read for reused keys and nonces, replays, amplification, unbounded memory, and a contact that lies. Nothing was found. That was
a reading only: the client's side under TLS had not been merged.

**Under TLS, at dacf7cb3,** no answer of 101,000 was wrong. Timestamps waited at most 617 ms through a crash of all frontends, the renewal of the members' and the relay's certificates,
the revocation of two old ones, and a frozen leader. A revoked gateway got nothing from a second after the command on. One lookup took 4.8 s during the renewal, and lookups behind a relay
alone took 12 s. That commit has a fallback for lost large datagrams, but in the same case as above **lookups still took 3 to 4 s, and at least one had no answer in 22 s.**

## Recoveries and moving in, at dca331d7

The operator was a script that added the flags which a refusal named, if they were true. It then did whatever those left open. One wrong answer was found and fixed:
[replaced-group-returns-with-routes](../bugs/replaced-group-returns-with-routes.md). No case gave an old timestamp.

| case | outcome |
|---|---|
| After `recover`, two stopped members start on their disks, cut from the third and from the keepers. | They gave no timestamp and no route. |
| Then the third is stopped, `recover` runs on those two, and the third returns. | The command asked for the third. Every answer was in order. |
| One backup is restored on two machines, and both start beside the three old members. | Only the later restore gave timestamps, with and without the keepers in reach. |
| After `restore`, all three old members return without a reboot. | **They gave old routes.** With the fix they gave none. |
| The same, with a reboot. | They gave nothing. |
| A cluster with a floor 10 minutes ahead loses its members, and `init --cluster-id` is run by mistake. | Its nodes were refused, also after a restart, and their logs named `restore`. That then worked, above the old timestamps. |

In the last case `status` said "HEALTHY" and "there are no storage nodes yet" beside the three refused nodes, and the mistaken cluster gave timestamps 10 minutes
below the old ones under the same cluster ID. The manual forbids that `init`. Nodes of other makers were not tried.

One gap in moving in was found by reading, and not tried. A node with later data is let in once the clock has passed that data. A transaction that began just before, and has
waited for its route, would then miss it. Only the manual's advice to keep the gateways stopped prevents that.

These power cuts needed no operator:

| members | who stays off | served again after, s |
|---|---|---|
| 3, and the storage nodes too | nobody | 2 |
| 3, and the storage nodes too | the leader | 38 |
| 3, just after that recovery | the same member | 36 |
| 3, a second after HEALTHY | the leader | 33 |
| 5 as 2+2+1 | a zone of two | 36 |
| 5, just after that recovery | the same zone | 36 |
| 5, after one zone of two had been off for 20 s | the other zone of two, while the first returns | 34 |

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
