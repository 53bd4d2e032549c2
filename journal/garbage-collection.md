# Garbage collection that runs by itself

Only an admin's program moved the safe point and resolved locks, and a gateway could not protect a running transaction. Now
gateways name their oldest transaction in frames that they already send, the leader moves the safe point, and each storage
node resolves and collects in the ranges that it leads. A hold costs no packet, byte or log entry, and a search of
data at rest reads 8 blocks where a full one reads 3,088. [The argument](../internal/gc/doc.go) is with the code.

## How we knew

A gateway was written from the documents of 0.1.1. After `GC`, a running transaction's next read failed. Service safe points
could not stand in: a gateway's certificate set none of 2,500, and an admin's 256. Reading the code showed a second problem,
which a lifetime would have made constant. Each safe point made every node step over its whole database, and over the ranges that it
leads once more, with no pause.

## How a hold travels

| option | state | why |
|---|---|---|
| A service safe point for each gateway | measured on 0.1.1 | Each renewal rewrites one record in the log. 256 renewals took about 2 s. |
| A new frame, or a call | paper | 10,000 gateways would add thousands of packets a second at members that are limited in packets. |
| Eight bytes in the body of a Check | paper | A frontend's Check has a roster entry there, so this needs a feature bit. |
| **The serial of a Check** | built | It was always 0, and 0.1.1 does not read it. |

A frontend could keep a hold for each session. But a hold must outlast its session, for a gateway that is reconnecting, so that table would need a bound and
an eviction rule. It keeps the minimum of each of the last 60 seconds instead. The price is that a released hold lasts as long as a dead gateway's, and that
`meridian gc` names only the oldest gateway. A minimum also means that a hold beyond the limit must count as being at the limit. If it were ignored, one liar
would hide all honest holds behind the same relay.

Holds are not confirmed. A confirmation would let `Begin` fail early, but it is a lease, and so needs a clock. The ranges' horizons already refuse what cannot be served.

## What measures the lifetime

The obvious rule is the newest timestamp less the lifetime. But timestamps leap when a leader's wall clock does, and one leap would then delete all history and
override every hold. So the log keeps up to 64 samples of a timestamp and the cluster's uptime. It cannot leap, and stops while there is no leader.
The default of 4 hours is a judgement: it bounds how long a gateway may take to ask about an undetermined payment.

## Who resolves locks

| option | state | why |
|---|---|---|
| The leader runs the client's `GC` | paper | One process would call 4 million ranges, which takes over 2 hours at 2 ms each. |
| Each node reports its oldest lock, from all its replicas | paper | It needs no quorum check. But a dead node would stop it, or be passed over with a lock that only a lagging replica lacks. |
| **Each range's leader, during the search that already guarded collection** | built | That search is linearizable, wakes nothing, and is indifferent to splits and moves. |

Nodes resolve only once a lifetime has ended in that cluster. So an upgraded cluster ends no transaction unasked.

## What it costs

The leader's bookkeeping for one search of 4 million ranges, reported by 500 made-up nodes, without the lookups in the range map. These are single runs on three crowded cores.

| order in which nodes search | time in all (s) | longest report (ms) | most spans kept | peak heap of the test (MiB) |
|---|---|---|---|---|
| random, as before | 32 | 70 | 999,033 | 222 |
| by key | 13 | 14 | 136,272 | 63 |

A new leader used to repeat the last search, just when it has most to do. The cleared safe point is now logged.

On a node, the two searches of 200,000 rows of which one has changed (`TestRowsAtRestAreNotReadAgain`):

| | blocks read |
|---|---|
| a first pass, which reads everything once | 3,088 |
| a later pass | 8 |

A list of written keys in memory would also spare the reading, but needs a bound, and is lost with the lead. Dropping versions in compactions would spare the log
entries, but replicas would then judge conflicts differently.

Three real nodes with 24,000 empty ranges lead 8,000 each, as a node of the target does. This is one run on three crowded cores, without load.

| period | length (s) | CPU of the three nodes together (s) |
|---|---|---|
| idle | 30 | 0.8 |
| the search for locks | 30 | 24 |
| the search for versions | 31 | 22 |

With a safe point every 10 minutes, that is 2.5% of a core at each node. The members' CPU did not rise.

## Under torture

Both runs had TLS and `--gc-lifetime 10s`, so no client collected. Neither showed a violation. An old snapshot that is read must have the right sum.

| seed | cluster | seconds | faults | splits and merges | old snapshots read | old snapshots refused |
|---|---|---|---|---|---|---|
| 1273099396 | 4 nodes; any fault, with a restore | 304 | 23 | 119 | 99 | 157 |
| 3104332800 | 6 nodes in three zones; 15 kinds of fault | 430 | 30 | 84 | 184 | 206 |

## Wrong guesses

- The Spin model's first run held, and so did its controls: it computed `isAtomic` and never asserted it. With the assertion, it holds and all seven controls fail.
- The first search by blocks sought twice for each key, on the guess that Pebble makes near seeks cheap. A first pass then touched 403,088 blocks. It now steps.

## Still open

- One range without a majority stops collection everywhere. Nothing says which primary keys its locks name.
- Two locks that name each other as their primary keys are never resolved. No honest client writes them, and the alert names the key.
- After a restart, a node reads each range that it leads in full once. Storing its progress would spare that.
- The pace of a quarter, and its effect on the foreground's p99, were not measured at the peak. No run had more than 24,000 real ranges.
- A replica that `meridian range recover` keeps may have missed the commit of a lock whose primary's record is collected. That write is lost. No test stages this.
