# A second reading of garbage collection, doubt and merged lookups

A model that wrote none of these read them, and ran them on three crowded cores. It found [one bug](../bugs/safe-point-of-stock-nodes.md), which does not affect `meridian-store`.

## Garbage collection

Torture's readers resolve most locks themselves. So a scratch test left the secondary keys of every transaction locked, overwrote or deleted each committed primary key, and read
none of them until collection had passed. It ran for 200 s on five real nodes, with a lifetime of 10 s. One or two nodes at a time were killed or frozen for up to 27 s, at times with the leader.

| | committed | rolled back | torn | wrong `TxnStatus` | splits | merges | changes of range leader by command |
|---|---|---|---|---|---|---|---|
| two runs, one with TLS | 1,369 | 420 | 0 | 0 | 17 | 4 | 8 |

None of the moves that it asked for succeeded. Torture with TLS and `--gc-lifetime 10s` (seed 294093466) had 262 changes of replicas, two recoveries and two restores in 282 s, and no violation. Nor had one of 153 s in plaintext (seed 3466303558), with failed zones, old disks and leaping clocks.

### Beside a rebuild, client-go and an upgrade

Another model ran each of these to its end once, with scratch tests on real processes and a lifetime of 10 s.

**`range recover`.** A survivor was killed while it had the locks of 16 transactions, which then committed. Collection passed, and the range's other two nodes were lost.

| the survivor's lock was on | result |
|---|---|
| a secondary key, and the primary's record was left | committed in full |
| a secondary key, and the primary's record was collected | That key lost its write. It was in a listed span, and `TxnStatus` said "undetermined". |
| the primary key | That key lost its write, and was in a listed span. [`TxnStatus` said "rolled back"](../bugs/status-after-rebuild.md), which was a bug. |

No key outside the spans lost a write. No lock stopped either client, and collection went on afterwards.

**`client-go`,** in plaintext for 90 s. A fifth of its prewrites and commits stalled for up to 35 s, half of those with the reply lost. Half of the commits of secondary keys were dropped,
primary keys were deleted at once, and a node was killed every 19 s. Of 695 transactions, 443 were confirmed, 243 failed and 9 were undetermined. None was torn or misreported.
About 35 more had not returned 130 s later, and were neither traced nor judged. Of 1,096 late gets, batch gets and scans in both directions, 721 were right and 375 were refused as too old.

**An upgrade from 0.1.1,** with TLS and load. There was no lifetime and no safe point after the roll, after finalizing with `gc set --max-hold` and a purge of all routes, or after a restore of 0.1.1's backup.
A lifetime was refused before finalizing. An old version stayed readable until 15.6 s after one was set.

## The rule of doubt

Without a rollback, a floor's term is just a higher term to Raft, so it should lose nothing. Real members in three zones had up to a minority killed, and then two or three more faults:
freezes, cuts, restarts, syncs of up to 2 s, and congestion of all their links, with delays of up to 1.2 s and a loss of up to a third. The preferred zones were drawn anew after each round.
Clients at every member took timestamps and IDs, raised the safe point, and read it back.

| members | rounds | confirmed raises | lost | repeated IDs | timestamps out of order | furthest ahead (s) | longest wait for six raises after a round (s) |
|---|---|---|---|---|---|---|---|
| 3 | 35 | 2,780 | 0 | 0 | 0 | 2.99 | 4.5 |
| 5 | 25 | 3,532 | 0 | 0 | 0 | 2.98 | 1.3 |

Most rounds ended in a floor's term, and the floors did not add up. The minority was still dead during those waits. The one of 4.5 s followed a cut, and was not traced.
`TestCongestionStorms` plays the same faults in the simulator, and passed 700 seeds.

## Merged lookups

These were only read. The tag covers a fresh nonce, the keys and the routes, and a `Refresh` joins only a frame that has yet to be sent. The tag left out the
answer's outcome. That was safe only because the leader never tags a refusal, whose words a relay could otherwise pass off as routes. It now covers the outcome.
