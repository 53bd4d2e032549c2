# What placement costs the timestamps

At the target's load, timestamps' p99 is 14 to 22 ms without storage nodes, and 31 to 204 ms with them. The size of the range map is not the cause. The leader's garbage collections
are the main suspect, and several changes aim at them, but **no gain in the p99 has been shown.**

## What was measured

These are `meridian-lab bench all --duration 8s`, with `GODEBUG=gctrace=1`, on a quiet machine of 32 cores. Each size was run once, before the changes. Three more runs met a starved host.

| figure | 200,000 ranges | 4 million ranges |
|---|---|---|
| p99 of successive periods, ms | 37, 201 | 204, 44, 33 |
| The leader's mark phases, ms | 282 to 389 | 350 to 587 |
| Time between them, s | 4 to 5 | 4 to 5 |

So both sizes behave alike. A collection scans 67 MB of stacks, which are the gateways' sessions'. The leader makes about 35 MB of garbage a second. In a smaller run, nearly half of
it came from gRPC's server, which mostly serves heartbeats there, and no other source was large. The spells of 200 ms are still unexplained.

## Each change by itself

The figures are from six crowded cores.

| change | figure | before | after |
|---|---|---|---|
| The frontend's loops no longer allocate for each poll's reply, or for Raft's datagrams | p99 with 3,000 gateways and 200,000 ranges, in alternating runs, ms | 6.7, 9.0, 10.5 | **7.8, 51, 15.7** |
| A member gathers garbage up to a third of its live heap | not measured; by calculation, a collection every 17 s at 4 million ranges, for 0.45 GiB more | | |
| Scans prefetch | Scanning 4 million ranges, s | 1.83 | 1.10 |
| The planner's walks over the nodes are cut short | The longest round in two cases of `BenchmarkADeadZone`, ms | 119, 102 | 42, 50 |

The first row's builds differed in all four changes. Its runs were all limited by the generator, which read its answers 7.9, 289 and 21 ms late after the change, and 6.9, 9.2 and 10.9 ms
before. Their traces show no assist of over 3 ms in a loop with either build, so the change is kept on reasoning alone. It needs a run at full size.

## What is open

- Rounds of the planner are still over 20 ms.
- A lookup's frame costs a member about 18 µs, so 200,000 a second need 3.6 cores. Beside the target's timestamps, the members' 10 cores are already 97% busy.
- A node whose list of served ranges changes sends all of it, which was 25 MB of garbage a second on real machines.
- The feed's times were not measured again.
