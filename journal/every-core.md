# Every core: the leader's share, loops that share a core, and paced polls

**Summary.** At the peak the followers' loops were full while the leader's stood idle. The leader now takes gateways as soon as the followers pace, frontends
that share cores run fewer loops, and relays pace their polls. Three members on 10 cores answered 910,000 to 1,070,000 messages a second instead of 740,000 to 870,000,
but **the p99 did not measurably fall, and no target for it is met.**

## Conditions

Runs are `meridian-lab bench all --ranges 0 --duration 2s` under TLS, on two EPYC VMs of 32 cores. Unless a row says otherwise, 2,500 even gateways ask for 1.5 million
timestamps a second, and three members share 10 cores. The commit "frontend: put rival designs of the loops behind TRIAL variables" has the switches and the
script. "Before" is that build with the new rules switched off. No answer was wrong.

**These are single runs on noisy hosts, and not three alternating pairs.** On the second VM, a bare UDP counter with ten loops answered 1,420,000 and 1,360,000 messages a second, and
had a p99 of 4.6 and 6.7 ms itself. Twelve runs of 64 met a starved host or generator, with a p99 of 21 to 216 ms where the others had 4 to 12, and say nothing. The tables give the generator's own lag,
as a measure of the noise.

## The peak

| VM | design | messages a second | p50, ms | p99, ms | generator's lag, ms |
|---|---|---|---|---|---|
| 1 | before | 869,000 | 1.98 | 4.5 | 0.8 |
| 1 | the leader is not spared | 864,000 | 2.08 | 8.5 | 0.5 |
| 1 | the same, and its other loops read polls too | 813,000 | 2.30 | 6.8 | 0.2 |
| 1 | the leader is not spared, and no loop spins | 712,000 | 2.85 | 8.9 | 0.7 |
| 1 | the leader is not spared, and each member has three loops | 995,000 | 1.62 | 3.9 | 0.7 |
| 1 | the same, and the pacer ignores gateways' reports | 864,000 | 2.05 | 4.7 | 0.7 |
| 2 | before | 845,000 | 1.95 | 4.5 | 0.1 |
| 2 | before | 739,000 | 2.53 | 6.1 | 0.2 |
| 2 | the leader's share, without fewer loops | 954,000 | 1.78 | 6.5 | 0.1 |
| 2 | both, and members pace their polls | 968,000 | 1.71 | 5.5 | 0.1 |
| 2 | the same | 739,000 | 2.51 | 8.4 | 0.7 |
| 2 | the same, under the profiler | 717,000 | 2.67 | 8.5 | 0.6 |
| 2 | the same | 578,000 | 3.50 | 11.9 | 1.9 |
| 2 | the same, and loops never rest from spinning | 941,000 | 1.80 | 4.5 | 0.1 |
| 2 | the same as the first of those, and sessions are prefetched | 911,000 | 1.83 | 7.2 | 0.1 |
| 2 | the same | 1,021,000 | 1.40 | 4.7 | 0.1 |
| 2 | **both, as shipped** | 1,068,000 | 1.26 | 4.6 | 0.1 |

The summary's range for the new design is that of the runs with a lag of 0.1 ms. Its three noisier runs were no better than before.

**The leader's share alone made the p99 worse.** It put thirteen busy loops on ten cores, and the longest that a frontend held a request in 250 ms rose from
1.4 ms to between 2 and 6. With three loops each, it was mostly 1.3 to 3.5 ms. So frontends that the roster shows on one machine, and whose loops wait for cores, now divide the
cores (`frontend/neighbours.go`). Members on machines of their own are not affected. There the leader's share should add half to the capacity, which was not measured.

| another way, weighed on paper | why not |
|---|---|
| Three loops on any 10 cores | It fits this benchmark, and takes capacity from a member that has its own machine. |
| Fewer loops whenever they wait for cores | A storm of lookups would then take cores from timestamps. |

A leader with gateways did not lengthen the stall. When it was frozen, that was 22 ms before and after, and when it was killed, 30 ms before and 23 after, once each.

## The other loads

| load | design | messages a second | p99, ms | generator's lag, ms |
|---|---|---|---|---|
| two relays on the same cores | four loops each | 723,000 | 9.0 | 0.1 |
| | two loops each, by the new rule | 876,000 | 5.9 | 0.1 |
| | the same | 686,000 | 9.3 | 0.3 |
| | the same, and loops never rest | 882,000 | 5.6 | 0.1 |
| members on 3 cores | before, VM 1 | 184,000 | 34.8 | 0.1 |
| | before, VM 2 | 207,000 | 28.4 | 0.1 |
| | the leader's share, and paced polls, VM 1 | 221,000 | 21.6 | 0.1 |
| | the same, VM 2 | 204,000 | 22.1 | 0.1 |
| | the same, and sessions are prefetched | 156,000 | 55.0 | 0.3 |
| 10,000 even gateways | before, VM 1 | 662,000 | 33.0 | 5.5 |
| | the leader is not spared, three loops, prefetching | 737,000 | 29.7 | 4.8 |
| 10,000 uneven gateways, 2 million a second | before, VM 1 | 652,000 | 35.1 | 0.4 |
| | the new rules, VM 2, with a cheaper generator | 522,000 | 27.9 | 1.5 |

On VM 1, four more runs with relays, which varied the spinning and the gap between polls, gave 9.2 to 12.1 ms, and one of the uneven load that ignored gateways' reports gave 58 ms.

With 10,000 gateways the generator read its answers 16 to 32 ms late, so those rows measure it as much as the members. In the last, a flood of 6 million a second for 2 s caused no election,
and the usual p99 was back at once. While a member restarted, the p99 was 38.9 ms. The quieter half of the gateways had the same p99 as all.

## Paced polls

A relay now leaves 25 µs between a loop's polls, for each of its own loops and each relay that has gateways. That bounds what a member gets at about 40,000 polls a second, however many
relays there are. **No gain has been measured.** It is meant for machines that are limited in packets, and we had none. With 16 relays on three busy cores, the p99 was 39, 17 and 58 ms,
against 77, 8 and 23 ms unpaced, and the generator was the limit in all six.

Pacing the polls of a saturated member too, by the geometric mean of its interval and a poll's cost, was built and taken out again ("frontend: stop pacing the polls of a saturated frontend").
On 3 cores it made a third as many polls, and no more messages.

## Off peak

At 15,000 a second, latency is bought with processor time, since most of that goes to waking cores. No nap met both 0.5 ms and 1.2 cores, so it stays as it was.

| nap, µs | p50, ms | p99, ms | cores used |
|---|---|---|---|
| 500 | 0.67 | 1.29 | 1.38 |
| 200, and a loop keeps its Go processor for 3 ms | 0.49 | 1.02 | 1.76 |
| none | 0.35 | 0.80 | 2.11 |

## Where the time goes now

| share of the 10 cores, % | UDP over loopback | AF_XDP over a bridge |
|---|---|---|
| the kernel sends | 27 | 17 |
| delivery to the gateway, which the sender pays for on one machine | 16 | 36 |
| waking the gateway, likewise | 8 | 8 |
| receiving | 10 | 3 |
| our loop | 15 | 18 |
| cryptography | 7 | 8 |
| waiting and idle | 10 | 7 |
| all else | 6 | 4 |

At best the members answer three quarters of what the bare counter does. The difference is about our loop and the cryptography, whose hottest places are the first touches of a session and its keys.
Prefetching those for a whole burst, and moving them to huge pages (761,000 a second and 8.0 ms, once), could not be told from the noise. The first needs `unsafe` to read the cipher's memory. Neither was kept,
and both deserve another trial on a quiet machine.

## Wrong guesses

- **"Loops that share a core put each other to rest, and then hold it until the kernel's tick."** A trace of the scheduler on two cores showed no such runs. Never resting was no worse here, but was not tried beside a CPU-bound neighbour, so the rule and its three numbers stay.
- **"The pacer oscillates."** A trace on one core showed a smooth interval, which moved between 4 and 13 ms over seconds.
- **"The lab's bridge is slow because of the firewall's hooks."** Delivery was 36% of the time with them, and without.
