# Noticing that the leader is gone

**Problem.** The stall at a failover is nearly all detection: the election and the first ceiling take 4 to 10 ms. But the
same settings must cause no election under 50 ms hiccups, or with 30 ms between members.

## Not Raft's timers

etcd's Raft waits a random one to two timeouts, drawn from `crypto/rand`, which also makes a simulation unrepeatable. So
followers are never ticked. `leadership/election.go` suspects the leader and calls `Campaign` itself. Members stand in a
known order (healthy first, then by name) a turn apart, and a pre-candidate yields to a better one, so the first try usually
wins. A member does not count its own pauses as the leader's silence.

## Fixed against adaptive

In the simulator: three members, one of them frozen once a second. Needless elections are counted over 600 hiccups; then the
leader is frozen for good 20 times. Each row is a change of `minPatience` and `maxPatience`.

| patience | 50 ms hiccups: needless | stall, median / worst | hiccups up to 150 ms: needless | stall |
|---|---|---|---|---|
| fixed 60 ms | 0 | 67 / 77 ms | 120 | 67 / 75 ms |
| fixed 120 ms | 0 | 127 / 137 | 42 | 130 / 138 |
| fixed 240 ms | 0 | 249 / 259 | 0 | 249 / 256 |
| twice the longest recent silence, 60 to 240 ms | 0 | 116 / 128 | 17 | 78 / 251 |
| **the same, 120 to 240 ms** | 0 | 127 / 137 | 0 | 235 / 254 |

The last is as fast as a fixed 120 ms on a calm machine and as steady as a fixed 240 ms on a bad one. Sixty looks tempting,
but a hiccup and a heartbeat are 60 ms exactly, and the simulator has no scheduler to add to them.

## A crash is a closed connection

A killed process closes its sockets, and its peers suspect it at once. That is safe, since a pre-vote disturbs nobody.
At peak the stall was still about 90 ms, for two reasons:

1. Linux closes a dying process's descriptors from the highest down, so peers came after 2,500 gateways. A member now keeps
   a duplicate of each peer connection above all others. Peers then logged the loss 9 to 13 ms after the kill.
2. That changed nothing: 87.6, 86.6 and 88.3 ms. So regular a figure had to be timers, and was: 12 + 32 + 44. A gateway's
   retry had gone to the dead leader, and when its own door then answered the first question, the newer requests went on
   waiting for that retry. Now any answer during retries has the rest asked at once. Three kills then cost 39 to 52 ms.

A door's death also made every gateway redial it within 20 ms, just when the machines were busiest. Redials are now spread over
half a second. On a shared Xeon, four faults each, that took a killed leader's median stall from 38 to 22 ms, and a stopped one's
from 14 to 19: too few and too noisy to call a gain, and kept because it is simpler than the back-off that it replaced.

## The other ways to fail

- **Deaf**: followers hear a leader that cannot hear them, and would never suspect it. It falls silent after 100 ms.
- **A hung disk** blocks nothing, since writes are asynchronous and the ceiling has 3 s of slack. After 400 ms the leader
  hands over as if planned, unless the others are no better. After 3 s it loses its lease regardless.
- **A door**: a gateway asks its next door after four round trips, and at least 12 ms. See [fast-lane.md](fast-lane.md).

## Thirty milliseconds apart

On 23 VMs at f369e76, with a measured 30 ms round trip between each pair of members, and all gateways at the leader's site with a relay
on each of their twenty machines, **30 minutes at peak caused no election**: the term was 15 before and after, and no member logged a
thing. The wait was 41 ms at the median, and 57 at p99 (56.6 to 58.1 over the machines); the longest was 162. The typical p99 fell from
60 to 47 during the run, for a reason that we do not know; two minutes at c4498f2, on other VMs, had given 37 and 45. Of 2.7 billion answers
none was wrong or missing. Order was checked between machines, but uniqueness only within each, since this run was too long to save and merge.
