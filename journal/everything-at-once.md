# One benchmark of everything at once

Timestamps had been timed without TLS, routes or storage nodes, and it is those together that stop them.
`meridian-lab bench all` runs all of them on one machine, checks every answer, and plays events on one cluster.
Its first run at full size found that 10,000 lookups a second stopped timestamps with no fault at all. [run-queues.md](run-queues.md) has the causes, and later figures.

## Choices

| question | chosen | rejected |
|---|---|---|
| Storage nodes | Made up, in one process, with the real encoders and the real keeper of the roll. 500 with 200,000 ranges cost 0.4 cores. | Real ones, on paper: 500 with 24,000 replicas would idle on more cores than the machine has. |
| Lookups | One for 200 timestamps, so that the mean gateway misses its cache once a second. That ratio is a guess. | Lookups through real caches, on paper: their rate would fall throughout a run. |
| A storm's callers | Apart from the gateways, on a quarter of their cores. | Inside the workers, on paper: their own work would count in the timestamps' waits. |
| The generator's limit | The p99 of how late requests are sent, plus that of how late answers are read. | The first alone. It was 0.9 ms in a run whose answers were read 90 ms late. |
| Elections | Counted over kept connections. | A new connection for each question, which queues behind the gateways' handshakes. |

The made-up nodes carry out no commands, never ask the coordinator's log to be a notary, and go on keeping the roll in a dead zone.
They do not run the storage node's session, so a change to that must be copied to package `reports`.

## The generator's own gain

No product code differs between these runs. Each had 10,000 gateways, 2 million timestamps a second and TLS, without nodes or
routes, for 3 s on a 32-core EPYC VM. The four builds alternated.

| p99 wait in ms | run 1 | run 2 | run 3 |
|---|---|---|---|
| Before | 59 | 58 | 60 |
| Gateways dealt to workers by cost, alone | 33 | 44 | 49 |
| Huge pages and a collection after connecting, alone | 46 | 28 | 26 |
| Both | 23 | 30 | 23 |

Our first guess was garbage collection, but a worker's profile showed next to none. Afterwards the kernel had 47% of a worker's
time, the client and its ciphers 19%, Go's runtime 13%, and the generator's own code 4%. Answers are still read 7 to 13 ms late at
the p99, so a p99 of 10 ms needs a cheaper client too. The cost of one message was not measured again.

## The starting point

These are single runs on that VM, with the members on 10 cores under TLS, from "bench: measure gateways, routes and storage nodes at
once" to "revoked, placesim: format two files". A star marks a run with the slower generator.

| load | p99 in ms | elections | result |
|---|---|---|---|
| The target, but 200,000 ranges \* | | 3 | No timestamp was answered from the third second on. A member held 19,595 descriptors. |
| The same with 1,000 lookups a second \* | 147 | 0 | |
| Then 2,500 gRPC callers \* | 330 | 3 | They got no route. |
| 4 million ranges and no lookups \* | 64 | 0 | The first reports took 39 s and 1.9 GiB. Connecting the gateways cost 3 elections. |
| Then a killed leader \* | 208 | 1 | All ranges were fresh after 0.76 s. |
| No nodes: 3 million a second | 37 | 0 | |
| No nodes: 6 million a second | 268 | 0 | The p99 was usual 0.2 s after its end. The generator was the limit. |
| No nodes: the fleet starts at once | 387 | 0 | All were served after 10.7 s. Another run \* took 8.6 s, with 1 election. |
| No nodes: a member restarts | 43 | 0 | The p99 before was 23 ms. |
| No nodes: all members frozen for 10 s | | 0 | All were served after 11.5 s. Slow retries in the generator, since mended, added to that. |
| 2,500 even gateways, 1.5 million a second \* | 3.3 | 0 | The servers of 1f55ea1 gave 9.4 ms. |

With 10,000 busy gateways and no nodes, a member held 504 to 518 MiB and 10,080 descriptors, against 77 MiB with none.

The next table has the longest wait in ms over four frozen leaders, with 30 gateways on four shared cores.

| round trips in ms | 1f55ea1 | three members | five members | three relays |
|---|---|---|---|---|
| 2 | 57 | 49 | 56 | 46 |
| 20 | 233 | 212 | 212 | 214 |
| 60 | not measured | 632 | not measured | 557 |
| 10, 70 and 60 | 637 | 688 | 213 | 638 |

## The other calls

These are medians in ms from one run each of `meridian-lab bench calls`, on four shared cores.

| call | 3 nodes, 10 ranges | 9 nodes, 18,000 ranges |
|---|---|---|
| A route | 0.6 | 0.7 |
| An ID | 0.5 | 0.7 |
| Write one key | 8.5 | 15 |
| Write 1 MiB | 58 | 97 |
| Write 1,000 keys in one range | 51 | 66 |
| Write 1,000 scattered keys | 57 | 3,333 |
| Read those | 11 | 538 |
| `status` | 63 | 75 |
| `backup` | 66 | 62 |
| `restore` | 27,700 | 29,300 |

The worst gap is the scattered transaction. The client keeps 16 requests under way, which is the likely cause, and is untested. A
command takes about 40 ms just to start. A restore's time matches its wait for the roll's horizon.

## Still open

With five light runs at once, whose fifteen members all shared one core, runs took minutes and the groups kept losing their leaders.
The members' handshakes with each other timed out. One such run alone takes 20 s.

## With the lease and the work gate, against release 0.1.1

Commit 582186b1 and 1f55ea1 ran alternately, three times each, on a quiet machine of 32 cores. The members had 10 of them, and both builds had the same generator and client.
No answer was wrong. Each cell has the three runs in order, in ms, and each run had one fault of each kind.

| 2,500 even gateways, 1.5 million a second, TLS, no ranges | 0.1.1 | now | target |
|---|---|---|---|
| p99 | 5.4, 6.7, 4.6 | 5.4, 4.5, 5.5 | 2 |
| p99.9 | 7.7, 9.0, 6.6 | **11.8, 9.8, 10.8** | |
| stall, leader killed | 39, 38, 31 | **86**, 19, 20 | 25 |
| stall, leader frozen | 46, 47, 69 | 26, 22, 23 | 25 |
| stall, leader stopped | 22, 17, 18 | 20, 18, 10 | 15 |
| stall when the frozen member wakes | 20, 23, 19 | 14, 14, 16 | 15 |

The first run also had a wait of 85 ms with no fault. The p99.9 is worse in every pair. We suspect the leader's share of the gateways, and have not measured that apart.

| 10,000 uneven gateways, 2 million a second | p99 | elections | time to connect, in s |
|---|---|---|---|
| 0.1.1, without TLS, nodes or routes | 14, 13, 17 | none | under 1 |
| now, with TLS, 500 nodes, 200,000 ranges and 10,000 lookups a second | **532**, 24, 26 | **3**, 0, 0, and one while connecting | 8.5, 6.7, 5.6 |

These two rows are different loads. In the two good runs, the generator read its answers 14 ms late at the p99. The bad run has not been traced.

## The events, on a slower host

The same servers then ran on a busier host, with no older build beside them. One run is left out of the first table, because the host starved it and it gave no result.

**The load with routes failed in all three runs there.** Its p99 was 3.1, 4.9 and 1.0 s, with 2 to 4 elections, and two runs did not recover in 13 s. In the third,
2,500 cold Routers then stopped timestamps. Each began with an election while the fleet connected, and had over 12,000 descriptors at a member, against
10,100 without nodes or routes.

We guessed that Routers were opening connections of their own. Profiles with `--server-cores 8`, where it collapsed in three runs of three, point at the followers instead.
Both dial and make TLS handshakes as HTTP clients, which is how they forward lookups, and the leader serves those. That and the garbage collector leave the
loops 30 to 45% of the processor time, against 63 to 83% in two quiet runs without lookups. Even those two had a p99 of 233 and 272 ms, and an election while the fleet connected.

| 10,000 uneven gateways under TLS, without routes | two runs | target |
|---|---|---|
| p99, with the generator 10 to 18 ms late | 33, 34 ms | 10 ms |
| a flood of 6 million a second for 10 s | no election; the usual p99 after 0.2 s at most | 2 s |
| p99 while a member restarts | **238, 219 ms**; no election | twice the usual |
| all served, after all members were frozen for 10 s | 9.6, 8.7 s | 10 s |

| frozen leader, light load, the worst of four faults in ms | the starved run | the others | target |
|---|---|---|---|
| sites 2 ms apart | 66 | 25, 24 | 25 |
| 20 ms | 126 | 87, 87 | 90 |
| 60 ms | 268 | 244, 275 | 250 |
| 10, 70 and 60 ms | 206 | 177, 180 | 170 |
