# The check of routes, zones and garbage collection

[The check](../../check/PROMISES.md) gained 25 scenarios, for promises 107 to 128. A model wrote them that had written none of the product.
It read the documents, and for the feed and the pins also the code. All runs were on 8 shared cores, at a load of 100 to 800 on the machine's 32.
No run was of the whole check, or of one commit. They were of dabb528e, b2870508, a843d336 and 57832f3c, and two of collection just before that landed.

## What it found

| fault | first seen in | now shown by | fix |
|---|---|---|---|
| After a purge of all routes and a change of leader, lookups gave the cluster's first route again: all keys, on one node. No wrong data was seen. | `pins-laggard`, by a chance election | `purge-failover` | "placement: give the first range's route only to a new cluster" |
| A call to a frozen leader waited 11 s if the cached route lacked the successor. | `sites-rules` | `unknown-successor` | [unknown-successor](../bugs/unknown-successor.md) |

Each of the two scenarios failed before its fix, and passed after it. No run had a wrong timestamp, balance or read, or lost a write.

Leaders do not go back to a zone that has been lost twice within twice `repair_wait`, since its nodes then count as flapping. That is by design.
The first form of `sites-leaders` failed for it, and each outage now has its own cluster.

## Controls

Each judge must catch a violation that is planted in the record. We also ran a build without some safeguards:

| removed | scenario | finding |
|---|---|---|
| A change's wait for pins | `pins-laggard` | `P3/pins` |
| The quorum check of lookups | `routes-majority` | `P2/silence`, `P3/epochs` |
| The quorum check of editions | `routes-majority` | **None.** An edition's date is a timestamp, which needs a majority too. |
| The floors in a Router's cache | `routes-majority` | `P3/cache` |
| The check of an edition's date | `false-routes` | `security/theft` |
| A gateway's route checks | `former-replica` | `security/theft` |
| The wait for a silent zone | `sites-lost` | `P6/placed` |
| One voter from the count of a needed zone | `sites-rules` | `P9/spare`, `live/outage` |
| Challenges | `hung-disks` | `live/outage` of 11 s, but starved runs of the real build had 6 s |

The first form of `former-replica` passed without route checks. Its thief lied in `KvGet`, and package `txn` reads with `KvBatchGet`. The planted route in the older
`thief-replies` had the same flaw. Both are mended. `false-routes` and `upgrade-secret` first require that a forgery with a real key is believed.
In the second, the last one was believed 298 s after finalizing, where 300 s are allowed.

## Failures that we put down to the machine

| scenario | finding | replay with the same seed, on a less busy machine |
|---|---|---|
| `ban-check`, `stolen-relay`, `thief-replies` | stuck, or gaps of up to 9 s | passed |
| `sites-leaders`, `sites-cut-off` | stuck amid dozens of elections, or gaps of 5 to 6 s | passed |
| `sites-lost`, `sites-rules` | stuck while the shared disk was saturated | passed, with other seeds |
| `hung-disks` | gaps of 5 to 6 s, twice | passed |
| `lookup-storm` | two elections in one run, and gaps of 6 s in another | the second passed, alone |
| `former-replica` | Its move beside a cut-off replica never ended, amid elections, in two runs. The cause was not traced. | passed |

After the first ten minutes, the servers' disks were in memory. Nine scenarios that had been started at once were stopped unjudged.

## The older scenarios

These passed with the seed 2280540. The others were not run.

- On dabb528e: `takeovers`, `storm-five`, `no-majority`, `recover`, `relay-links`, `relay-proofs`, `stolen-gateway`, `stolen-relay`, `stolen-store`, `ban-check`,
  `deposed-store`, `thief-replies`, `router-detour`, `memory-rolled-back`, `forked-log`, `only-voter-copied`, `recover-unreached` and `slow-reboot`.
- On 57832f3c: the four of the roll, the three of clocks, `old-disk-three`, `old-disk-six`, `power-cut-zone`, `members-rolled-back` and `all-clear`.

## The whole check, on f0535032

The seed was 1888030991, with 26 scenarios at a time beside other tests, so the machine was overloaded. `many-ranges` and `padded-range` were not reached. Of the other 162, 154 passed.
The eight were then replayed with the same seed, beside one other test.

| scenario | finding | on replay |
|---|---|---|
| `roll-majority` | `status` called timestamps unavailable while they flowed. | **It failed again,** seven times. |
| `sites-leaders` | Writes stopped for 8 s beside a frozen zone. | **Another finding:** `status` was healthy while a range had 2+2+2 voters. |
| `storm` | 868 timestamps were over 5 s behind the clock. Their order held. | passed |
| `sites-cut-off`, `hung-disks` | Writes stopped for 5 to 6 s. | passed |
| `false-routes`, `bad-entries` | The scenario never reached its fault. | passed |
| `reboots` | Service resumed after 3 s, where 2 s are promised. | passed |

The first three rows were traced later, in [verdict-on-timestamps](../bugs/verdict-on-timestamps.md), [healthy-too-soon](../bugs/healthy-too-soon.md) (the finding on replay)
and [commits-behind-tcp](../bugs/commits-behind-tcp.md). With those fixes, the three scenarios passed in one replay with the same seed.

Three of the late scenarios were replayed once on de590b94, at a load of 50 to 130, and passed. The evidence of their failures had been deleted.

| scenario | longest gap in a register's writes | limit |
|---|---|---|
| `reboots` | 0.6 s | 2 s |
| `sites-cut-off` | 2.9 s | 5 s |
| `hung-disks` | 4.7 s | 5 s |

So `hung-disks` has little room, and the machine is probably not all to blame. Its writers went back to the hung node up to four times, and waited out their own 1 s each time.
That fits a range that waits for the 3 s after which a hung node counts as dead, because no client has turned to its followers. A node's own pauses lengthen that wait, by up to 15 s.
This is a reading of the record and the code, and no experiment has confirmed it.
