# What a failover costs after the election

**Summary.** At the peak load with 640,000 ranges, a new leader was serving 23 ms after the old one
died, and yet gateways waited for up to 95 ms. A trace showed that the rest came from three bursts
of work, which kept the frontends' loops or the load generator off their cores, so we avoided or
spread out each burst. A killed leader then cost 36 ms in these runs, and what remains is mostly the
time to detect the failure.

[results.md](results.md) has the final figures. Those here are from 32-core EPYC VMs, with 2,500
gateways at 1.5 million timestamps a second, 640,000 ranges, and three members on 10 cores.

## How we knew

A temporary build logged each vote, each disk write, and each answer that took over 20 ms. It also
logged each time that a frontend's busy loop, or a worker process of the load generator, did not run
for 8 ms.

| time after a leader was killed | what happened |
|---|---|
| 17 ms | Both followers gave up on the leader. |
| 22 to 30 ms | The successor served, after four disk writes in a row. |
| 35 to 80 ms | The gateways' backlog had been answered. Loops stood still for 10 to 26 ms meanwhile. |
| 95 to 140 ms | The followers saw the dead leader's connections close. |
| up to 1.7 s | Single workers of the generator stood still for up to 56 ms. |

## The three bursts

1. **Retries over TCP.** A gateway that heard no datagram for 4 ms suspected that UDP was blocked.
   No frontend answers during an election, so 2,500 to 7,200 batches were sent again over TCP, and
   each woke a goroutine. A gateway now waits 30 ms, which outlasts an election. The price is that
   blocked UDP is noticed that much later.
2. **All storage nodes at once.** Each storage node holds a long poll open at every member, to learn
   of a new leader. That leader answered the polls of all 320 nodes in its first millisecond, and
   they all called it at once. It now gives the gateways 30 ms, and then tells one node every
   0.75 ms. It does so only while a member's frontend is busy.
3. **The benchmark's simulated storage nodes.** They live in the benchmark's main process, which
   could run on the workers' cores. It now has cores of its own. **This part of the gain is in the
   measurement and not in the servers,** and a3ea655's benchmark does not have it.

Each step of an election also waited 1 to 3 ms for a core, behind the busy loops. All threads of a
member now ask Linux for a time slice of 0.2 ms.

## The variants

All have the first and third changes. Each ran three times, with three faults of each kind in a run.
A cell is the worst of its nine faults. The host was busy during the first run of the first row,
whose worst figures are in brackets.

| loops in a member | short time slices | nodes are told one by one | loops spin | stall in a handover, ms | stall when the leader is killed, ms | wait for a route, ms | time until the range map is complete, ms |
|---|---|---|---|---|---|---|---|
| 4 | no | no | yes | 34 (78) | 45 (46) | 168 | 249 (663) |
| **4** | **yes** | **yes** | **yes** | 42 | 36 | 87 | 308 |
| 3 | no | yes | yes | 27 | 41 | 97 | 319 |
| 3 | yes | yes | yes | 27 | 35 | 85 | 325 |
| 3 | yes | yes | no | 29 | 47 | 101 | 482 |

Telling the nodes one by one is what brought routes below 100 ms. Three loops made the worst
handover shorter, but raised the p99 with no fault from 2.7 to 4.0 ms to between 3.8 and 4.5 ms.
That is the main figure, so a member keeps four. Without spinning, three runs of six had a needless
election. The short slices cannot be told from noise in this table. They stay because they cost
nothing, and the p99 with no fault was lowest with them.

## Wrong guesses

**"Go's scheduler keeps the loops waiting."** It preempts a loop every 10 ms, and puts it on the
global run queue. So we had each loop yield to its own processor's queue before that. The pauses
stayed. An execution trace showed that Go believed the loop to be running during most of them. It
was Linux that had given the core to another thread.

**"A higher priority will protect the loops."** At nice -15 instead of -5, the pauses doubled, the
worst handover took 57 ms, and routes waited for 236 ms. The loops depend on the other threads.

**"A log that is written in place syncs faster."** On this disk the median sync took 0.7 to 1.4 ms
either way, so the log is still appended to.

**"A killed process closes its connections at once."** Linux first frees its memory. A test process
of 500 MB closed its first socket after 91 ms, and one of 1 MB after 3 ms. So a member with 640,000
ranges is found dead by its silence, and a kill costs as much as a freeze. A thread with a file
table of its own could hold a socket that closes early. We did not build that: Go's runtime expects
every thread to share one table, and the gain is limited to crashes of the process alone.

## What remains

- Detection takes 17 ms. A shorter timeout would be within the pauses that a loaded VM has anyway.
- With no fault at all, the longest wait of any 3 s is 7 to 14 ms on this machine, because 10 cores
  only just carry the load. A handover cannot be shorter than that.
- The second and third faults of a run cost more than the first. By then the survivors have
  restarted a few seconds earlier, and their disk writes took 2 to 5 ms instead of 0.5 ms.

## Two million ranges at the peak load

The first such run never finished its takeover. Every range had reported or been confirmed, but the
range map did not count as complete, because the leader never caught up with its reports.

The cause was two rules that protect timestamps from a flood of reports. The leader rested for 8 ms
after each millisecond of work on reports, and the planner looked at only 20,000 of them a second
while streams were waiting. But 2 million ranges send 33,000 periodic reports a second, for ever,
and in one run the leader absorbed 14,000 a second. Both rules now end once every range is fresh,
and in the next run the leader absorbed all reports. Only the benchmark shows this, and no test
does.

## An idle member

Three idle members switched threads 4,600 times a second, and over a third of their time went to the
Go runtime's monitor thread (`sysmon`). It polls for 10 ms whenever a goroutine enters a system
call, and each heartbeat put a loop back into one. A loop now tells the runtime that it will block.
The leader also looked for range reports to [corroborate](corroboration.md) 40 times a second, and
now sleeps while there are none. That left 2,800 switches a second.
