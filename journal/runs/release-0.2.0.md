# The last runs of 0.2.0

All are of the code of "store: name a leftover that waits, and answer a node as it returns".

## Against 0.1.1

These are the p99 waits behind [the manual's table](figures-of-0.2.0.md#timestamps-on-one-machine), in ms. The host was somewhat starved during the second run of 0.2.0.

| load | 0.1.1, without TLS | 0.2.0, with TLS |
|---|---|---|
| The target's | 15.9, 14.7, 15.0 | 15.9, 17.7, 15.8 |
| The same, with routes | | 29.7, 34.3, 29.6 |
| 2,500 even gateways | 3.39, 5.18, 3.60 | 4.74, 10.8, 4.32 |
| 2,500 stock clients | 32.8, 36.6, 33.5 | 43.3, 59.1, 54.8 |
| Off peak | 1.13, 1.26, 1.13 | 1.28, 1.34, 1.16 |

## Against PD

Two attempts at the peak failed, with 2,500 stock clients under TLS. In the first, they had not connected by the start. In the second, the generator itself was 10 to 20 s behind,
so its p99 of 17 to 20 s for PD, and of 10 to 12 s for Meridian, says nothing about the servers. The first working version was not timed.

| off peak, three alternating runs, ms | median | p99 |
|---|---|---|
| PD | 0.73, 0.51, 0.69 | 9.3, 6.4, 8.2, much of it the generator's lag |
| Meridian, stock client | 1.10, 2.24, 1.42 | 6.3, 8.2, 4.8 |
| Meridian, its own client | 0.33, 0.47, 0.39 | 2.1, 3.3, 2.6 |

## The independent check

The seed was 25435224. The first batch played 124 scenarios, 26 at a time, which overloads the machine. No answer was wrong. Fourteen failed because service was late or a step got stuck, and two more resumed slowly.
The fourteen were replayed, 12 at a time, and two failed again. That the others then passed does not show that the load was their only cause.

| scenario | on replay |
|---|---|
| `sites-leaders` | Three registers took no write in all 15 s that east was frozen. |
| `sites-cut-off` | One took no write for 5.05 s, where 5 s are allowed. |

Neither has been traced, or has a marked test. [Waking in turn](../waking-in-turn.md) had just changed the storage nodes' elections, and has had no second reader, so look there first.

Of the other 49 scenarios, 49 passed in a second batch.
