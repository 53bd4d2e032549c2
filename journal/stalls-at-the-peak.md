# Stalls at the peak, and what had become slower than in 0.2.0

**Summary.** [One comparison](runs/peak-with-tickets.md) found longer stalls than in 0.2.0, and longer waits for its gateways and for PD's client. We traced each. The lease moves in about 15 ms, and the rest of a stall was the
gateways' pause, paid twice, and dropped batches. The other two came from collections. **In the last run, stalls were 37 to 67 ms on a nearly quiet host, and 104 and 242 on a noisy one, so the target of 60 is still missed.** PD's client is level with 0.2.0, and still misses its target. Old gateways wait a few ms longer than on their own servers, and no longer twice as long.

## Conditions

Runs are `meridian-lab bench all` under TLS on EPYC VMs of 32 cores, with three members on 10. [A patch](runs/stalls/trial.patch) gave every process counters for each 5 ms in a shared file, had gateways
log the history of their slowest batches, and switched variants within one run. Faults struck 10,000 gateways at 2 million a second, beside a million ranges. **Each figure is one fault, or one period of 3 to 4 s,** unless it says otherwise. No answer was wrong.

## The parts of a stall

| part | ms | what decides it |
|---|---|---|
| The followers suspect the holder of the lease | 13 to 15; 36 once | The detector's slack of 12 ms |
| One of them holds the lease | 1 to 5 more | One round trip, and no disk |
| A request at the dead frontend waits for its batch | 4 to 13; it was 14 to 23 | The linger |
| That batch waits for its hedge | 20 to 24; it was up to 38 | The hedge's longest delay, or an empty bucket of tokens |
| The survivors work off the backlog | 3 to 12 | Their capacity |
| Raft elects a leader | after 75 to 115 | No timestamp waits for it |

The first two run beside the next two, so **a dead follower costs as much as a dead leader, and a quicker detector would gain nothing.** A kill looks like a freeze: the first ICMP error came after 60 to 110 ms, once Linux had freed the process's memory.

A second hump follows 150 to 500 ms after a leader's fault, when its successor takes up placement. The new leader's other threads then ran on 2 to 3 cores, and its loops lost a fifth of their time. On a host that withheld over a core, that hump was the stall: 97 to 357 ms.

| build | frozen leader | killed leader | killed follower |
|---|---|---|---|
| At first | 134, 103, 198 | 55, 63, 81 | 95, 56 |
| With [the linger from the load](linger-from-load.md), and no full batch dropped | 40 | 56 | |
| That, and hedges by the round trip | 35, 54 | 35 | 35 |
| That, and six processors | 39, 58 | 42, 42 | |

The host withheld 0.15 to 0.6 cores in these. **Nearly all of the gain is in the second row.** A linger of 21 ms had outlasted each fault by seconds, and frontends dropped Asks of gateways that obeyed them.

### Hedges

A hedge waited for twice the cost of a batch, and that includes the frontend's pause. It now goes by the round trip alone. These are the longest waits in the simulated fleet when one member of three freezes, over three seeds, in ms.

| pause | before | by the round trip | with 2% loss: before | by the round trip | and silent standbys last |
|---|---|---|---|---|---|
| 6 | 15 | not read | 44 | 24 | 41 |
| 14 | 30 | 23 | 55 | 38 | 38 |
| 30 | 61 | 39 | 92 | 54 | 65 |
| 50 | 97 | 59 | 170 | 74 | 74 |

Without loss, the new figures were read with silent standbys last too. That rule lowered the p99 under loss from 14 to 8 ms at the shortest pause, but no stall, and left a quiet gateway outside its zone in one seed of six. "gateway: retry last at a standby that owes an answer" has it,
and the next commit removes it. A longest delay of 12 ms was tried only on the noisiest host, which showed nothing.

## Gateways of 0.2.0

They keep 10,000 connections at each member, so a collection scans 160 MiB. Their slow periods were [spells](spells.md), which servers of 0.2.0 have too: three periods of eight had a p99 of over 200 ms on the new servers, and one of four on the old. No loop was pinned in the one that we read.

A member on 10 cores has 15 of Go's processors, and a collection marks on all that are idle. So while its loops are pinned, GOMAXPROCS now falls to the cores that it can use, and one more. One member was made to collect in each second. Loops were pinned on the quiet host, and seldom on the noisy one.

| processors | p99, ms | longest wait, ms | on a host that withheld 2 to 9 cores: p99, ms | its requests over TCP, in thousands |
|---|---|---|---|---|
| 15 | 23, 27, 24 | 65, 63, 49 | 165, 293 | 33, 19 |
| 8 | | | 150, 179 | 6, 22 |
| **6** | 17, 16, 28 | 27, 29, 91 | 64, 136 | 4, 2 |
| 15, and copies over TCP are dropped while datagrams come | | | 104, 163 | 3, 2 |

Dropping copies was not kept, since a copy is all that helps a gateway whose answers are blocked.

We first kept that limit for as long as the loops did most of the work, pinned or not ("cores: keep Go to the frontend's share of the cores at the peak"). **That starved lookups in storms and failovers,** so the limit now ends with the pins.
These took turns in one cluster, on a host that withheld 0.4 to 2.4 cores. Times are in ms.

| | no limit | that limit |
|---|---|---|
| No fault: p99 | 9.0, 9.3 | 8.8, 13.0, 9.2, 7.7 |
| Frozen leader: stall | 33 | 55, 46 |
| Killed leader: stall | 80 | 57 |
| The same: longest lookup | 289 | 696 |
| Killed follower: stall | 54 | 40 |
| The same: longest lookup | 95 | 647 |
| A storm of cold routers: other lookups' p99 | 127 | 651 |
| A storm of gRPC callers: routes a second | 4,476 | 1,271 |

## PD's client

These are 2,500 even gateways at 1.5 million a second, on a quiet host.

| variant | median, ms | p99, ms | with no collections: median | p99 |
|---|---|---|---|---|
| As it was | 16.1, 16.4 | 66, 43 | 15.2 | 38 |
| Every read passes the turnstile, as in 0.2.0 | 18.3 | 55 | 18.7 | 39 |
| Six processors | 17.3 | 72 | 16.8 | 36 |
| Both | 19.7 | 46 | | |
| Loops do not spin | 15.2 | 46 | 17.7, with six processors | 38 |
| Each member has three cores of its own, and shares one | | | 16.0 | 38 |

So only collections matter. Each member made one every 5 s, since its budget of garbage had fallen from 160 to 96 MiB. The garbage has no one source. A member may now gather twice what it has to scan, which is 154 MiB here, and changes nothing
at 4 million ranges. **Even without collections the target of 30 ms is missed.** A message costs the members about 43 µs, half of it in the kernel, and the generator's own lag is 4 ms.

Off peak, 25 clients at 15,000 a second had a median of 0.56 ms. With three sites 20 ms apart, 90 clients had a p99 of 42.5 ms in each of three periods. [PD's figures](stock-shortcut.md#off-peak-and-without-zones) are 0.5 to 0.7 and 45, and PD was not run again.

## Against 0.2.0

These are single runs, the new servers first, with the first form of the limit. **The host was noisier for the new servers,** at 0.3 to 0.8 withheld cores against 0.2 to 0.3.

| ms | new servers | servers of 0.2.0 |
|---|---|---|
| Gateways of 0.2.0: p99 | 18.7, 15.9, 21.1 | 13.2, 13.6, 30.6 |
| The same: median | 4.3, 4.2, 5.5 | 2.5, 2.5, 5.2 |
| PD's client for 15 s: p99 | 57 | 56 |
| The same: median | 17.8 | 19.6 |

So the spells have gone from these runs, but **old gateways still wait about 2 to 5 ms longer in calm periods.** We suspect the pins: in another run the members had pinned 6 or 7 loops, where 0.2.0 runs 9 unpinned ones.
The gain from rarer collections for PD's client did not show in that one pair.

### The last build

This is one more run, with the limit as it was kept. The host's noise varied from row to row.

| gateways of 0.2.0 | p99, ms | median, ms | cores withheld |
|---|---|---|---|
| New servers | 26, 24, 24 | 8.1, 5.5, 6.0 | 1.0, 0.7, 0.9 |
| The same, never pinned | 18, 13, 279 | 4.0, 2.9, 9.9 | 0.3, 0.1, 0.9 |
| Servers of 0.2.0 | 18, 23, 81, 92 | 4.2, 4.9, 8.4, 4.1 | 0.6, 0.4, 0.9, 0.3 |

So pins probably cost such a fleet a few ms in calm periods, and spare it spells. We kept them. For 12 s, PD's client had a p99 of 48 ms against 61 on 0.2.0, whose host was the noisier.

| fault, in this order | stall, ms | when the member returns, ms | longest lookup, ms | cores withheld |
|---|---|---|---|---|
| Frozen leader | 50, 37, 66 | 56, 38, 34 | 214, 174, 1,311 | 0.03, 0.03, 0.14 |
| Killed leader | 67 | 327 | 520 | 0.23 |
| Killed follower | 104 | 88 | 116 | 0.60 |
| Killed leader | 242 | 71 | 1,434 | 0.78 |

## The term that jumped

One run had a stall of 990 ms after a leader's kill, and its Raft term became the time in milliseconds. **That needs no regrouping.** The leader of that run's previous fault had just been frozen. A pause of over 1.5 s looks like a rollback, so the others [doubt](doubt.md)
such a member until a leader has taught them all that was decided. If that leader dies first, the two survivors take a floor for their term (`floorAsLastResort`). That marks the log as unproven, and timestamps wait for the keepers of the roll.

The simulator shows that window. A member was frozen, and the leader was killed some time after the thaw, while random members paused. A cell counts floors in 15 runs.

| frozen for | other pauses of up to | killed after 50 ms | 300 ms | 600 ms | 1 s | 2 s |
|---|---|---|---|---|---|---|
| not at all | 250 ms | 0 | 0 | 0 | 0 | 0 |
| not at all | 400 ms | 0 | 0 | 0 | 0 | 0 |
| 3 s | none | 0 | 0 | 0 | 0 | 0 |
| 3 s | 60 ms | 8 | 5 | 2 | 1 | 0 |
| 3 s | 400 ms | 13 | 5 | 4 | 4 | 3 |

So an ordinary kill took no floor, and a kill just after a long pause on a noisy host often did. The benchmark kills about a second after the thaw. We have no log of that run, so this is the likely cause and not a proven one. We changed nothing, since the floor is what keeps such a pair safe.

## What we left

- **Blocked UDP at the peak** stalls for 2.5 s. By arithmetic, 10,000 handshakes take 10 cores 1.6 s. Standing connections would cure that, at the price that [tickets](tickets.md) removed.
- **A frozen leader that has lately had a backlog** of handshakes or lookups is replaced after 400 ms, and not 100. That happened in three freezes of five, each soon after a member's restart. Lookups then waited for up to 1.1 s, and timestamps no longer than usual.
- **A member's return** stalled gateways for 28 to 393 ms, and so often for longer than its loss. It was not traced.
- **[Throttled followers](bugs/throttled-followers-stop-timestamps.md)** still stop timestamps. We found no rule that tells their pauses from a rollback.

## Wrong guesses

- **"Pinned loops starve the goroutines that serve connections."** Nothing is pinned for PD's client, and old gateways had spells with pinning switched off too.
- **"Lookups that connect over TCP make the second hump."** Beside a frozen leader, the whole fleet made at most 12 connections in a tenth of a second.
- **"The doubt lasts because a follower that holds the lease cannot learn."** A scene that kept the lease at the followers took no floor.
