# Noticing that the leader is gone

**Summary.** A silent leader cost every gateway 130 to 200 ms, nearly all of it spent waiting for
heartbeats. A follower now suspects a leader that leaves its frontend's polls unanswered for one
round trip plus a slack of 10 to 20 ms, but never sooner than an election would take. A frozen
leader's stall on one machine fell from 183 ms to 54 ms, and fast heartbeats, which we built too,
lost because they were often late when nothing was wrong.

[results.md](results.md) has the stalls of the final code. The code is
`internal/consensus/leadership/detector.go` and `watch.go` beside it.

## Heartbeats against polls

Both variants used the same timeout, and differed only in their evidence. The variant that lost is
in the commit "Try heartbeats every 3 ms as the detector's only evidence". They ran on a 32-core
EPYC at 2,500 gateways and 1.5 million timestamps a second, with the members on 10 cores, without
ranges, and before frontends paced their gateways. The slack in the timeout could then grow to
25 ms. Each figure is from one run.

| | heartbeats every 3 ms | unanswered polls |
|---|---|---|
| Times that the evidence was 10 ms late or more, in 55 s with no fault | 52 | 0 |
| The latest that it was | 37 ms | 8 ms |
| Median stall over 8 frozen leaders | 56 ms | 47 ms |
| Cost in an idle group | 670 heartbeats a second | nothing |

A heartbeat passes through the Go scheduler at both ends, behind whatever else the process is doing.
A poll is answered by a frontend's own thread. So heartbeats would need a timeout of over 40 ms to
avoid a needless election every minute, while polls allow 16 ms. Heartbeats remain as the slow path,
for a group that nobody is polling.

## On real machines

Three members, six relays, three real storage nodes with 6,000 ranges, and 2,500 gateways on 25
machines ran at 1.5 million timestamps a second. In each run of 34 s the leader was cut off and then
lost its power, twice, and was handed the leadership again after its return. The builds alternated.
No answer was wrong; order was checked within each gateway machine only.

| run | longest stall on a3ea655, ms | longest stall on 668c996, ms | ratio |
|---|---|---|---|
| 1 | 179 | 122 | 0.68 |
| 2 | 185 | 89 | 0.48 |
| 3 | 191 | 103 | 0.54 |

The target of one half is **missed in two runs of three**. In the one run whose log we read, a
follower named the new leader 11 to 12 ms after it gave up on the old one. The machines were short
of CPU: the p99 over a whole run was 19 to 34 ms on both builds, and on the one gateway machine that
we looked at, the load generator itself was 11 ms late at its p99. We have not found out where the
rest of the stall goes.

[The runs on 67 machines](runs/real-machines.md) have a later measurement, and half an hour with
members 30 ms apart.

With 10% loss on one machine, at the peak load on 6298aab, three faults of each kind: the longest
stall was 18 ms with the loss between the leader and one follower, and 23 ms with the loss on all of
the leader's links. The latter moved leadership each time.

## How the timeout is derived

- **The slack** is twice the longest time for which the leader has been late and has then answered
  after all. It lies between 10 and 20 ms. It starts at 16 ms, and a remembered delay shrinks by
  1 ms in 5 minutes. The two bounds are constants. With less slack than the lower one, we have no
  evidence that a healthy machine would go for half an hour without a false alarm. Above the upper
  one, waiting costs more than an election does.
- **The round trip** to the leader is the least of its last eight measurements.
- **The cost of an election** is three round trips and three disk writes. A follower whose leader is
  late makes an empty write, to learn how quick its disk is now.
- **A follower's own pauses** do not count. However long it was since the follower last looked at
  its polls, at most 3 ms of that time is held against the leader.
- **Backoff** is a leaky bucket. When the leader is late beyond the slack more than 0.8 times a
  second, elections are not helping, and only heartbeats can cause one until the noise has passed.
- **A leader that lags, and members that are all noisy,** have [rules of their
  own](lagging-leaders.md).

## Wrong guesses

The simulator measured a relay's waits while members paused for 50 ms at a time (hiccups), with and
without the detector. It corrected us four times.

| we assumed | what happened | the rule now |
|---|---|---|
| An election takes a few milliseconds. | With disks that took 50 ms for each write, the worst wait rose from 51 ms to 688 ms. | The timeout is at least the cost of an election. |
| The round trip changes slowly. | When it jumped from 0.6 ms to 60 ms, an election began with timers far too short, and took 900 ms. | A candidate checks the round trip that its pre-vote has just taken. |
| Whoever is heard at the leader's address is the leader. | A former leader that had been wiped still answered at its address, and so kept three current members from ever electing another. | Whether the leader is alive now goes by its last heartbeat. |
| Changes of leader cannot push time ahead. | 1,000 handovers in 6 s left timestamps 6.5 s ahead, since each added a margin of 10 ms. | A term's first ceiling adds 2 ms. |

With slow disks, electing is therefore no better than waiting, and the detector waits: the p99.9 was
50.5 ms against 50.4 ms. Only hiccups of the CPU get cheaper.

Two shortcuts in the election were built and taken out again: asking for votes while the candidate's
own vote is still being written, and proposing the first ceiling together with Raft's empty entry.
Each saves one disk write, about 1 ms here, and a second reader found both safe. But the model and
the simulator's rules check the plain order, and the gain did not pay for changing them.

## A lost packet

One lost packet holds a TCP connection up for 200 ms or more. Members now send each message of up to
1,198 bytes as a datagram too, over the authenticated session that their frontends already have, and
use whichever copy comes first. Datagrams alone would need their own retransmission, and would stop
the group where UDP is blocked.

## A hung disk

A hung disk stalled gateways for 390 to 470 ms in the third to fifth of five faults, and not in the
first. By then each member's disk had hung within the last 10 s, so none counted as a better leader,
and the group waited for the lease to end. A member whose last write was quick now ranks above one
whose disk hangs.

## The first design, for the record

This is the detector of a3ea655. Its heartbeats remain as the slow path.

The stall at a failover was nearly all detection, since the election and the first ceiling take 4 to
10 ms. But the same settings had to cause no election under hiccups of 50 ms, or with 30 ms between
the members.

### Not Raft's timers

etcd's Raft waits for a random time between one and two election timeouts. It draws that from
`crypto/rand`, which also makes a simulation unrepeatable. So we never tick Raft on a follower.
Instead `internal/consensus/leadership/election.go` decides when the leader is gone, and calls
`Campaign` itself. Members stand for election one after another in a known order, healthy ones first
and then by name. A pre-candidate yields to one that is earlier in that order, so the first try
usually wins. A member does not count its own pauses as the leader's silence.

### Fixed against adaptive

In the simulator, one of three members was frozen for a moment once a second. We counted needless
elections over 600 such hiccups, and then froze the leader for good 20 times. Each row is a change
of the least and the greatest election timeout (then `minPatience` and `maxPatience`).

| election timeout | hiccups of 50 ms: needless elections | median stall, ms | worst stall, ms | hiccups of up to 150 ms: needless elections | median stall, ms | worst stall, ms |
|---|---|---|---|---|---|---|
| fixed at 60 ms | 0 | 67 | 77 | 120 | 67 | 75 |
| fixed at 120 ms | 0 | 127 | 137 | 42 | 130 | 138 |
| fixed at 240 ms | 0 | 249 | 259 | 0 | 249 | 256 |
| twice the longest recent silence, from 60 to 240 ms | 0 | 116 | 128 | 17 | 78 | 251 |
| **the same, from 120 to 240 ms** | 0 | 127 | 137 | 0 | 235 | 254 |

The last is as fast as a fixed 120 ms on a calm machine and as steady as a fixed 240 ms on a bad
one. A timeout of 60 ms looks tempting, but one hiccup and one interval between heartbeats add up to
exactly that. The simulator has no scheduler that adds delays of its own, and a real machine does.

### A crash is a closed connection

A killed process closes its sockets, and its peers suspect it at once. That is safe, since a
pre-vote disturbs nobody. (A large process [closes its sockets
late](after-the-election.md#wrong-guesses), as we found afterwards.) At the peak load the stall was
still about 90 ms, for two reasons:

1. Linux closes a dying process's file descriptors from the highest down, so its peers' connections
   closed only after those of 2,500 gateways. A member now keeps a duplicate of each peer's
   descriptor, numbered above all others. Peers then logged the loss 9 to 13 ms after the kill.
2. That did not shorten the stall, which was 87.6, 86.6 and 88.3 ms. So regular a figure had to come
   from timers, and it did: three retry timeouts of 12, 32 and 44 ms. A gateway's retry had gone to
   the dead leader. Its own frontend then answered the first batch, but newer requests went on
   waiting for that retry. Now any answer during retries makes the gateway send the remaining
   requests at once. Three kills then cost 39 to 52 ms.

A frontend's death also made every gateway dial it again within 20 ms, just when the machines were
busiest. Those dials are now spread over half a second. On a shared Xeon, with four faults of each
kind, that took the median stall for a killed leader from 38 to 22 ms, and for a stopped one from 14
to 19 ms. Those runs are too few and too noisy to show a gain. We kept the change because it is
simpler than the backoff that it replaced.

### The other ways to fail

- **A leader that can send but not receive.** Its followers hear it, and would never suspect it. So
  it stopped sending after 100 ms.
- **A hung disk** blocks nothing at first, since writes are asynchronous and the ceiling is 3 s
  ahead. After 400 ms the leader handed over, as it does in a planned handover, unless the other
  members' disks were no better. After 3 s it lost its lease in any case.
- **A failed frontend.** A gateway asked its next frontend after four round trips, and after at
  least 12 ms. See [the fast lane](fast-lane.md).

### Thirty milliseconds apart

This ran on 23 VMs at f369e76, with a measured round trip of 30 ms between each pair of members. All
gateways were at the leader's site, with a relay on each of their twenty machines. **30 minutes at
the peak load caused no election:** the term was 15 before and after, and no member logged anything.

The median wait was 41 ms, the p99 was 57 ms (56.6 to 58.1 ms over the machines), and the longest
wait was 162 ms. The typical p99 fell from 60 to 47 ms during the run, for a reason that we do not
know. Two minutes at c4498f2, on other VMs, had given 37 and 45 ms.

Of 2.7 billion answers, none was wrong or missing. Order was checked between machines, but
uniqueness only within each machine, since this run was too long to save and merge.
