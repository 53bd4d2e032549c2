# Lookups in ticks

At the target, gateways look up 10,000 routes a second. Each cost the members 140 to 220 µs, where the
work gate assumes 18. Four workers took whatever waited at once, so a batch had one or two lookups, and
each paid for waking threads and for a quorum check.

Now a batch is taken only every 2 ms while lookups are many. The rule for a route is unchanged: a
batch's quorum check begins after the batch has been taken.

## When to wait

| rule | why not |
|---|---|
| Always sleep for 2 ms, with one worker, as the prototype did | A rare lookup can wait. Across zones, one worker makes a lookup wait for the round trip of the batch before. |
| At least 2 ms between batches | A caller that asks in sequence gets 500 routes a second, and its waiting gathers nothing. |
| Ticks above some rate | One such caller can reach that rate by itself. |
| **Ticks while four or more lookups are under way** | Chosen. One gateway has at most three. |

Only the last was built, and the others were judged by reasoning. Its price is that four or more callers
which each ask in sequence get one answer each in a tick.

## Lookups as datagrams

[The frames](new-frames.md#errands-as-datagrams) were settled before, and
[`client/fastlane/doc.go`](../client/fastlane/doc.go) specifies them. These choices were left:

- **Errands use the serials of calls,** which are apart from those of Asks. A Cancel then works for both.
- **The one retry goes over the connection,** after 50 ms, and is paid for as a hedge. Leaving a loss to
  the Router's hedges would not do: in a group of one, they queue behind the lost frame for 4 s.
- **Each loss in a row doubles the lookups that then keep to the connection.** Behind a NAT that gives
  datagrams another IP address, Asks work and errands do not, so the session's own test does not tell.
- **The rest of an answer that ends early is one Lookup over the connection.** A frame with over 8 keys
  or 256 bytes goes there at once.
- **The goroutine that empties the loops' queue sleeps for 1 ms while lookups are many,** or a loop would
  wake a thread for each. That was not measured by itself.
- **Relays take no errands.** The leader's tag covers the whole answer, so a relay cannot end it early.
- **A client that is only `Polled` sends none,** since nobody reads its socket between timestamps.
- **A backlog is still announced over the connection.** The wait in Routes comes too late to stop a hedge.

## What each change gained

All runs are `meridian-lab bench all` under TLS, on an EPYC VM of 32 cores, with three members on 10 of
them. The builds alternated, and each cell has the three runs in order. No answer was wrong. "Before" is
656120a4. "Ticks alone" is the new servers with gateways of 656120a4, which use TCP.

**Lookups with few timestamps:** 2,500 even gateways, 15,000 timestamps and 10,000 lookups a second,
200,000 ranges, for 4 s. With 10 lookups a second, the members used 1.92 to 2.01 cores.

| | the members' cores | of which for lookups, mean | lookups' p99, ms | the gateways' workers were busy, % |
|---|---|---|---|---|
| before | 4.11, 4.18, 4.12 | 2.2 | 4.8, 6.3, 2.7 | 12.2, 13.3, 12.3 |
| ticks alone | 3.07, 2.75, 2.96 | 1.0 | 12.4, 5.0, 7.1 | 13.1, 12.0, 12.2 |
| ticks and datagrams | 2.35, 2.29, 2.25 | 0.35 | 11.5, 7.3, 7.6 | 10.4, 10.3, 10.2 |

**The lookups' p99 is worse here,** where cores are to spare. The two sleeps explain 3 ms, and an idle Go
process may add 1 ms to each. We did not trace the rest. One queue in place of two would save 1 ms.

**A lone lookup is as quick as before.** With one gateway and 200 lookups a second, the p99 was 1.55, 1.56
and 1.53 ms before, and 1.60, 1.51 and 1.62 ms with both changes.

**The target's load, with 200,000 ranges,** for 7 s, and then a flood for 3 s:

| | p50, ms | p99, ms | lookups' p99, ms | thousands of messages a second |
|---|---|---|---|---|
| before | 8.5, 7.1, 5.2 | 96, 225, 210 | 119, 627, 401 | 492, 547, 614 |
| ticks alone | 5.6, 4.6, 3.5 | 26, 27, 47 | 166, 52, 37 | 574, 630, 685 |
| ticks and datagrams | 7.7, 5.2, 3.4 | 202, 218, 18 | 438, 393, 24 | 567, 604, 681 |
| the flood, before | 28, 24, 21 | 227, 113, 93 | 614, 664, 717 | 374, 402, 441 |
| the flood, with both | 18, 16, 73 | 71, 67, 700 | 373, 336, 1,819 | 508, 528, 420 |

The members answer about a tenth more messages with either build. **These runs show no gain from datagrams
beyond that of ticks.** Spells decide the p99: all three runs before had one of over 200 ms, two with
datagrams did, and none with ticks alone. Three runs cannot tell whether that is chance, and the runs with
ticks alone always came second. Every flood was generator-bound, and the worst
of the six was with datagrams. The first run before had a noisy host.

A lookup still costs a gateway goroutines, timers and allocations, which datagrams did
not change. That is the next thing to cut for a flood.
