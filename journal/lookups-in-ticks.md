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

By themselves, ticks cut the members' cost of 10,000 lookups a second from 2.2 cores to 1.0.
