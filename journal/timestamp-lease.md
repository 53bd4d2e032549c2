# A lease for timestamps, apart from Raft

A failover cost about ten round trips and several disk writes in a row, moved placement, and made time jump by 3 s. From format level 2, any voter
can take the right to grant timestamps in one round trip, with no disk write and no clock. In the simulator, the longest wait for a frozen leader
fell from 203 to 72 ms with sites 20 ms apart.

[lease/doc.go](../internal/consensus/lease/doc.go) has the rules, and [lease.pml](../spec/lease.pml) checks them.

## Options

| option | built | verdict |
|---|---|---|
| A shorter Raft election, with a block of timestamps reserved for the next term | as a trial | It needs 2.5 round trips and a write. Each false alarm still moves placement and time, so the detector must stay slow. |
| A lease whose bounds travel in poll replies | no | Uniqueness would depend on every tally, also in deployed gateways. A restarted member cannot catch up with a promise in flight (`lease/catch-up`). |
| **A lease within eras that the log begins** | yes | Frontends and proofs keep their rule, with the epoch in place of the term. |

## What each step gains in the simulator

`BenchmarkStall` in `groupsim` runs the shipped cores with no CPU delays, and writes of about 1 ms. Each figure is the longest wait in milliseconds at the
followers' frontends and at a relay in the leader's site, as the median of 9 seeds. The sites are 2, 20 or 60 ms apart, or the leader is 10 and 70 ms from followers that
are 60 ms apart. Each row adds one step.

| frozen leader | 2 | 20 | 60 | 10, 70, 60 |
|---|---|---|---|---|
| before | 35 | 203 | 549 | 820 |
| the detector counts from the oldest unanswered poll | 35 | 183 | 548 | 821 |
| eras, limits and claims, with a slack of at most 12 ms | 19 | 89 | 234 | 216 |
| second replies, and polling everyone at a claim | 19 | 72 | 173 | 151 |

| killed leader | 2 | 20 | 60 | 10, 70, 60 |
|---|---|---|---|---|
| before | 19 | 183 | 402 | 333 |
| eras, limits and claims | 10 | 77 | 219 | 199 |
| second replies | 5 | 51 | 153 | 131 |

| leader that hands over to stop | 2 | 20 | 60 | 10, 70, 60 |
|---|---|---|---|---|
| before | 10 | 102 | 308 | 161 |
| eras, limits and claims | 5 | 53 | 364 | 137 |
| second replies | 2 | 32 | 390 | 122 |
| a claim on a live holder asks for more room | 2 | 31 | 94 | 122 |

The first step gains a round trip, which retries after four round trips hid in most columns. The check of Raft's term gains no time. It lets the two roles part,
and it replaced the empty entries by which a leader at the horizon confirmed itself.

The last row of the first table had a fixed slack. The shipped one grows with the round trip, and a first version of that gave 19, 78, 192 and 155 ms. The sites
then parted at once, which the detector took for noise. The benchmark now lets them drift apart.

## On real processes

`meridian-lab bench failover --tls --server-cores 2 --sites X --gateways 30 --rate 3000 --kinds leader-frozen --faults 4` ran once for each figure, on three or four
cores of a busy machine, and the builds did not alternate. Each figure is the longest wait of the four faults in milliseconds, with gateways at the frozen member too.

| frozen leader | 2 | 20 | 60 | 10, 70, 60 |
|---|---|---|---|---|
| before | 49 | 212 | 632 | 688 |
| the lease by itself | 31 | 111 | 346 | 270 |
| with [quicker retries and hedges](retries-in-a-failover.md) | 25 | 96 | 362 | 192 |
| target | 25 | 90 | 250 | 170 |

A trace at 60 ms showed the lease won 62 ms after each claim, and a second run there gave 304 ms. The rest is the gateways' way to another frontend.

On one machine at 4,000 requests a second, a frozen leader cost 16 ms, a killed one 19 ms, and SIGTERM 8 ms. A killed process closed its connections only after 18 to 33 ms, so
the detector usually came first. Five members with a relay were measured only on an overloaded machine: 27 ms frozen, 60 ms killed, and 53 ms cut off. A hung disk
cost at most 65 ms in twelve faults, and 878 ms in one. The simulator gives 1 s if the followers' disks are slow too, since the election then outlasted the holder's support.
The holder and its voters now prolong that, and the worst of 60 such runs is 125 ms. Whether that was the cause on the real machine is not known.

**The slack is not tuned.** Its 6 to 12 ms pass the simulator's hiccups, but were not compared with other values at the peak, and ten minutes of hiccups there were not run.

## The lease against a shorter election

The commit "leadership: try a shorter election in place of the lease" has the alternative, built only far enough to be timed. It still waits for the candidate's own write.
In `BenchmarkStall` a frozen leader cost 25, 81, 206 and 214 ms with it, and 18, 69, 174 and 152 ms with the lease.

The two then alternated three times on a quiet machine of 32 cores, with `bench failover --tls --gateways 30 --rate 3000 --faults 3`. Each figure is a stall in milliseconds, of nine faults
(six or eight in the last row). The eight layouts ran at once on four cores each, which made every one noisy, and was too little for five members with relays.
So the table compares the designs, and overstates both. **The lease misses every target for a frozen leader in it.** No finished run had an error or a wrong answer.

| leader | members | sites apart | election, median | election, worst | lease, median | lease, worst |
|---|---|---|---|---|---|---|
| frozen | 3 | 2 | 58 | 65 | 31 | 42 |
| frozen | 3 | 20 | 100 | 124 | 101 | 119 |
| frozen | 3 | 60 | 270 | 284 | 249 | 309 |
| frozen | 3 | 10, 70, 60 | 230 | 263 | 199 | 229 |
| frozen | 5, and 3 relays | 2 | 225 | 399 | 87 | 149 |
| frozen | 5, and 3 relays | 20 | 145 | 160 | 112 | 149 |
| frozen | 5, and 3 relays | 60 | 252 | 1222 | 229 | 347 |
| frozen | 5, and 3 relays | 10, 70, 60 | 194 | 208 | 190 | 207 |
| cut off | 3 | 2 | 61 | 71 | 31 | 41 |
| cut off | 3 | 20 | 116 | 125 | 107 | 131 |
| cut off | 3 | 60 | 249 | 309 | 223 | 255 |
| cut off | 3 | 10, 70, 60 | 237 | 263 | 195 | 244 |
| cut off | 5, and 3 relays | 2 | 108 | 256 | 77 | 150 |
| cut off | 5, and 3 relays | 20 | 163 | 530 | 121 | 172 |
| cut off | 5, and 3 relays | 60 | 260 | 965 | 222 | 249 |
| cut off | 5, and 3 relays | 10, 70, 60 | 227 | 261 | 224 | 292 |
| disk hung | 3 | 2 | 34 | 52 | 28 | 43 |
| disk hung | 3 | 20 | 44 | 64 | 55 | 83 |
| disk hung | 3 | 60 | 107 | 113 | 104 | 110 |
| disk hung | 3 | 10, 70, 60 | 140 | 148 | 133 | 138 |
| disk hung | 5, and 3 relays | 2 | 63 | 79 | 64 | 89 |
| disk hung | 5, and 3 relays | 20 | 74 | 122 | 80 | 116 |
| disk hung | 5, and 3 relays | 60 | 156 | 179 | 116 | 228 |
| disk hung | 5, and 3 relays | 10, 70, 60 | 120 | 160 | 116 | 136 |

## At the peak

`bench failover --tls --ranges 640000 --skew 0 --burst 1 --kinds leader-killed,leader-frozen --faults 4` has 2,500 gateways ask for 1.5 million timestamps a second. On 32 cores, it alternated three times between
"tests: fold the longest repeated scenes, and a loop over mutants" and "journal: record what turns cost under many tellers". Between those lie [the cures for congestion](congested-members.md), among others.
Each cell has the longest stall of each run, in milliseconds. The host was short of processors in the first pair. No run had an error, a wrong answer or a needless term.

| leader | earlier | later | median of the later 12 faults | target |
|---|---|---|---|---|
| killed | 49, 41, 35 | 49, 68, 30 | 30 | 25 |
| frozen | 34, 27, 25 | 33, 25, 27 | 24 | 25 |
| wakes | 32, 22, 21 | 28, 26, 21 | 19 | 15 |

**All three rows miss their targets.** The first kill of each run cost 19 to 23 ms, and the others 24 to 68 ms. Those came a second after the last victim's restart, which is the likely cause, but no trace was taken.
Routes waited for up to 476 ms earlier, and 339 ms later, against an aim of 250 ms. SIGTERM was not measured at the peak.

## The detector on noisy machines

A trace at 60 ms showed two kinds of fault. With the usual slack of 16 ms they cost 215 to 219 ms. After any false alarm the slack was 100 ms, and a fault cost 299 ms. Three changes followed, of which the table above has the first two.

- A path that has become longer no longer counts as noise. The benchmark makes one at its start, so its first fault was always slow: 299 ms, and then 248 ms, in one run each.
- A claim shortens a voter's slack by a quarter. In the simulator that gains 3.5 ms at 10, 70 and 60 ms, and nothing elsewhere.
- In noise, the slack is a quarter above the longest false alarm, and no longer two round trips. These are medians of five simulated runs at 60 ms.

| noise | wait in the noise, before | after | a frozen leader after it, before | after |
|---|---|---|---|---|
| pauses of 20 ms | 84 | 84 | 202 | 188 |
| pauses of 50 ms | 117 | 118 | 258 | 220 |
| jitter of 10 ms each way | 124 | 122 | 252 | 252 |

The worst run with jitter rose from 260 to 275 ms. With all three changes, six real faults on a heavily loaded machine took 209 to 288 ms at 60 ms, and 159 to 207 ms at 10, 70 and 60 ms.

## Where the code goes beyond the first model

- **Raises have no messages of their own.** Every header has the member's epoch and bound, and members copy them from each other. That also carries the holder's clock to
  a member that cannot hear it, for [the check against a rollback](bugs/leader-put-back-quickly.md). The model has this as `COPYING`.
- **An era's proposer waits for final bounds,** for up to 50 ms and two round trips. In a group of three, the restarted member may be the one that commits the entry, and it has no bound. The model has this as `LATE_BOUNDS`.
- **An era's number is at least Raft's term,** in 46 bits, so a term that is a floor from the time lifts epochs too.
- **Support comes only from a leader that serves.** A member's replies count for a holder for 1 s after it has checked such a leader's clock. A leader that needs [a floor](members-time-floor.md) first begins
  an era above it. The holder can prolong that support, but not begin it, so the lease outlasts Raft's leader until the ceiling.
- **A voter has the claimant start above its own kept time.** Otherwise a claimant that was put back could start at a bound that the voter had last heard 0.6 s before.
- **Only the leader uses [the reserve](roll.md).** There, a failover still takes an election.
- **Placement's bounds on time** use the last proposed ceiling, and a time that the limit has passed. The simulator checks the second with every answer.

## Wrong guesses

- A claim on a live holder asked for the clock plus 200 ms. The holder raised the bounds past that before it promised, so the winner had no room for a round trip, and frontends then waited out their retries.
- A bound that follows the clock up to the ceiling looks like load, and would have used up the reserve in real time. It now stops 50 ms below.
- The leader seemed to need a rule to show an era before it reveals the commit. A majority has stored the entry by then, and shows it already.
- A slack of 12 ms on links with 40 ms of jitter made the worst wait 699 ms, against 177 ms for waiting hiccups out. The slack may now grow with the round trip.

## What is still slow

A failure within a round trip of an era's entry, or while another member of three has just restarted, costs an election and a jump to the ceiling.
An era stops timestamps for about a round trip, and for as much longer as the leader's disk is slower than its followers', up to 0.1 s.

Since [the rule of doubt](doubt.md), the simulator has run about 68,000 fresh seeds of all its storms, of the 100,000 that were planned, with no violation.
The model's `long` lines have not been run since it gained its two options, except for `three-copying` and `three-slow-check`.
