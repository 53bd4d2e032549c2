# The collapse under load, and Go's run queues

The target's load with routes collapsed in four runs of six, with elections and a p99 of 0.5 to 5 s. Raft was waiting in Go's run queues, behind work that three kinds of retry
multiplied into TLS handshakes. Callers now wait outside the scheduler and those retries have budgets, and the load held in 15 runs of 15 on a quiet machine, though not yet on real ones.

## How we knew

CPU profiles had pointed at handshakes and at the collector's assists. They show who runs, and not who waits. So we took Go execution traces of three members on two crowded cores,
with 4,000 gateways, and listed every gap of over 12 ms in the goroutines of Raft, its disk and the frontend's loops.

| Raft's goroutine was | all gaps, s | the longest, ms |
|---|---|---|
| ready to run, among over 50 others | 40.5 | 750 |
| waiting to begin or end a collection | 4.5 | 690 |
| running, or in a system call, but without a core | 4.1 | 46 |
| parked for an assist | 0.07 | 35 |

So the assists themselves were not the cause. A goroutine that is preempted, or that returns from a system call while all processors are taken, joins the end of one global queue.

## The causes

| cause | mended by |
|---|---|
| Thousands of connections' goroutines were ready at once, before the work gate could see them. | Turnstiles (`workgate/turnstile.go`). |
| A follower forwarded each lookup over HTTP/1, with up to 256 connections to each member. A Router whose hedge had won there stayed there. | Followers take frames, and merge them into four gRPC calls at most. |
| A gateway whose second member was 250 ms late asked for an endorsement. For each, the member decoded 500 nodes' records, called six servers, and dialled three of them. | One known endorser is asked, after the gate. Searches are limited to 10 a second. |
| After a stall of 1 s, every Router opened a tunnel through a relay every 250 ms, at two handshakes each. | No tunnel while the members are heard, or refuse. The pause doubles. |
| Forwarded gRPC calls had a connection for each caller's certificate. | Ten connections at most. |
| Raft's datagrams shared a socket with gateways' requests. | They go to the loop for polls. |
| A leader that was slow because of a storm handed over, or was deposed, and the storm followed the lead. | While it has a backlog, it needs a gain of 50 ms for 3 s to hand over, and its followers wait 400 ms for it. |
| All gateways returned to a restarted member within 0.5 s. | They spread over up to 8 s, if they have two other members. |
| Routers' frames waited behind gRPC callers with the same certificate. | A class of their own at the gate. |

The tunnels, the connections for each certificate and Raft's socket were found by reading. Only tests show them.

## What each step gained

All runs are of `meridian-lab bench all` on a quiet EPYC VM of 32 cores, under TLS, with 10,000 uneven gateways, 2 million timestamps and 10,000 lookups a second, and 200,000 ranges
on 500 nodes. No answer was wrong in any. Each cell has three runs. Each row adds to the one above, and only rows with the same letter alternated with each other.

| members on 8 cores | steady p99, ms | most descriptors | elections while connecting | recovered from a member's restart |
|---|---|---|---|---|
| Before ([earlier runs](everything-at-once.md)) | collapsed in 3 of 3 | | | |
| A: turnstiles of 8, and Raft's socket | 913, 336, 1,343 | 12,540 | 1, 0, 0 | 1 of 3 |
| A: merged forwarding | 76, 239, 91 | 11,288 | 2, 2, 1 | 3 of 3 |
| B: endorsements, bounded connections, and the margin of 50 ms | 37, 34, 264 | 10,622 | 0, 0, 0 | 3 of 3 |

The turnstiles alone ended the elections of the steady state, but not its long waits.

| members on 10 cores | steady p99, ms | p99 beside 2,500 gRPC callers | elections there | p99 of the gateways' routes there | p99 in a member's restart | a fleet is served after, s |
|---|---|---|---|---|---|---|
| B: as above | 34, 220, 32 | 46, 36, 45 | 1, 1, 0 | 1,450, 1,442, 1,286 | on 8 cores: 233, 206, 167 | 10.4, 11.2, 15.8 |
| C: lulls, turnstiles of 32, the frames' class, the gradual return | 46, 34, 32 | 45, 102, 33 | 0, 0, 1 | 379, 508, 178 | 99, 120, 63 | **over 17**, 11.7, 9.8 |
| C: half as many handshakes at once (not kept) | 38, 35, 38 | 147, 39, 197 | 0, 0, 1 | 721, 356, 909 | 77, 114, 241 | 13.3, 12.5, 12.1 |
| D: rounds that adapt, and the 400 ms; traced, two storms in each run | 40, 45, 36 | 74, 167; 57, 42; 215, 126 | 0, 1; 1, 0; 0, 0 | 365 to 762 | | |

Both elections of D were handovers, which led to the 3 s. In nearly all steady rows the generator read its answers 25 to 80 ms late, so those figures are mostly its own.

| the whole target, with 4 million ranges, at D | three runs |
|---|---|
| first reports, s | 40, 38, 37 |
| steady p99, ms | 60, 81, 40 |
| a member's memory, MiB | 2,258, 2,276, 2,274 |
| p99 beside 2,500 cold Routers, ms | 46, 46, 50 |
| their routes a second | 9,300, 10,500, 11,100 |
| elections from start to end | 0, 0, 0 |

## Wrong guesses, and what lost

These were single traced runs on crowded cores, so they show only large effects.

- **The first turnstile starved work stealing.** The collector wakes a goroutine whose stack it has scanned on its own processor, and never yields that. The others steal only when they have
  nothing else, and the turnstile always gave them something. A loop waited for 354 ms. Lulls are the answer.
- **The first lulls polled every 20 µs,** and their sleepers may have kept a slow processor from stealing: Raft still waited for 808 ms. With pauses that double, the longest gap was 278 ms.
- **A fixed round.** With 8, reads waited for 150 ms on average beside handshakes. With 32, the loops waited longer during collections.
- **Eight more processors** (GOMAXPROCS), so that the kernel would do the scheduling. Reads waited a third as long, but the p99 in storms was 112 to 823 ms, against 9 to 54 ms.
- **A turnstile that allocates,** so that it waits whenever the collector parks callers, was kept on reasoning alone. Two pairs of runs could not tell it from noise.

Placement and the connections in a process of their own would end the collector's part too. It was only weighed on paper: every session's keys and every call of `member.Term` would cross between processes.

## Lookups through relays

On real machines that carried 60,000 packets a second, 10,000 lookups took about half of the leader's. A gateway on a relay now sends its frames there, and all relays share 1,600 calls a
second. The leader's tag costs an HMAC for each frame. A signature over a hash tree was the alternative, and would cost each gateway about 80 µs for each frame. The price is up to 15 ms
of waiting with 24 busy relays. In simulated time, a relay made under a quarter as many calls as it had lookups. This has not been measured on real machines.

## A storm of connections on real machines

With 48 relays and 500 real storage nodes, timestamps held for 74 s and then collapsed for good. A member had 17,499 connections, 4,600 of them in handshakes. We read the code for
whatever turns congestion into handshakes. **None of these changes has been tried on such machines,** and the second has no test.

| what fed it | now |
|---|---|
| A relay or a member ended a session after 1 s without a roster, even while its polls were answered. | It waits for 30 s while anything at all comes. |
| Relays' reads waited at the gateways' turnstile. | Relays and storage nodes have their own. |
| A frontend ended a gateway's session after 15 s without a Check. | With 10,000 sessions it waits for 45 s. |
| A dial or a handshake that timed out was repeated at once. | A large fleet backs off for up to 16 s. |
| In a full queue, each handshake began just before its deadline. | One that has less than 3 s left is refused. |
| Members whose trial calls were queued called themselves unfit. | Not while they have a backlog. |

A member still closes Raft's connection after a silent second before it has another, and its dials still share the kernel's queue with the gateways'.

## What it costs

- A leader that freezes while it has a backlog keeps placement for 400 ms, and not 100 ms. Timestamps do not wait for that.
- A Router that loses all members looks for a tunnel after 8 s, and not 1 s. Its relay should serve it meanwhile, unless the leader changes too. No test cuts those links.
- Reads wait at the turnstile while a fleet connects, on two crowded cores for up to 3 s. Timestamps over TCP wait with them.
- 600 stock clients on two crowded cores had a p99 of 115, 142 and 123 ms without turnstiles, and of 106, 133 and 186 ms with them, in alternating runs.

## The last build, on a starved host

The only runs of the last build had a host that withheld 10 to 30% of the processor time. **The target's load did not hold there in any of three runs.** The steady p99 was 1.0, 6.7 and 7.4 s,
while the generator sent its requests 0.4, 6.3 and 7.6 s late. One run had two elections. Descriptors stayed at 10,630, so no storm of connections arose. These runs cannot rule out that a late change has done harm.

| on that host | three runs |
|---|---|
| 500 gateways at 50,000 timestamps a second: p99, ms | 9.3, 9.3, 8.1 |
| beside 2,500 gRPC callers: p99, ms | 15, 29, 8.5 |
| their routes a second | 7,700, 7,100, 17,900 |
| beside 2,500 cold Routers: p99, ms | 45, 38, 22 |
| their routes a second | 21,700, 21,500, 26,800 |
| elections in those storms | 0, 0, 0 |
| 2,500 stock clients at 1.5 million a second, without turnstiles: p99, ms | 422, 1,221, 44 |
| the same with turnstiles | 395, 344, **73** |

## What is still open

- The last pair above was the least starved, so the turnstiles may cost stock clients at their peak. That needs a quiet host.
- No quiet run has the 3 s before a handover. Without them, two of six storms of gRPC callers moved the lead. The p99 more than doubled in three of the six.
- A fleet is served after 10 to 16 s, and once took longer. The target is 10 s. A member's restart still takes the p99 to 2 to 3.5 times the usual.
- Twice PD's rate by gRPC would be 31,000 routes a second on two cores. We have seen 17,900 on 4.6, and have done nothing to make a call cheaper.
- Collections are the main disturbance that is left. One took 0.5 to 1.4 s on crowded cores, and held a loop up for 152 ms on the quiet machine.
- Fifteen members on one core still keep no leader. Their profiles are flat, and each has 0.07 cores where it uses 0.3. A thread of high priority for Raft did not help.
