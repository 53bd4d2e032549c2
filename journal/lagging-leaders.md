# A leader that lags, and what a sweep of every sickness found

**Summary.** A leader whose link was capped kept answering, ever later, so nobody suspected it, and
gateways stalled for 0.6 to 1.8 s while its handover waited in the same queue. Its followers now
replace a leader whose answers lag by 25 ms. The stall at the peak load is then 110 ms at most.

Running every kind of sickness then showed four more causes of delay, which have a section each:
noisy members, a late retry over TCP, a single batch in flight between zones, and a frontend that
pauses while it paces.

[The runs for issue 14](runs/issues-12-to-16.md#issue-14-sick-machines) have the figures of the
final code. Those here were taken along the way, on 27 cores with servers on 9, and with four
relays.

## The capped leader

We first meant to shorten the queue, by sending the leader fewer duplicate polls. We did not build
that: a3ea655 takes no detours, and still had a p99 of 580 ms with ten relays, so some cap always
fills the link. The followers' links to each other are free, so they must act, as in Copilot
replication (OSDI 2020).

| change, each added to those above it, at the peak load | faults tried | stall, ms | wait for a route, ms |
|---|---|---|---|
| before | 2 | 582 to 1,849 | 745 to 2,860 |
| followers suspect a leader that lags (`leadership/lag.go`) | 3 | 109 to 133 | 118 to 165 |
| a pre-vote is judged by the lag, and not by silence | 3 | 68 to 95 | 104 to 153 |
| lag of 25 ms instead of 30, and a leader that hears nobody steps back after 40 ms instead of 70 | 2 | 90 to 166 | 130 to 227 |
| votes are not ignored after a heartbeat | 4 | 76 to 91 | 96 to 146 |
| every loop polls a new leader at once | 3 | 55 to 99 | 51 to 152 |

**The election assumed that a bad leader is silent,** in three places. A candidate dropped its
pre-votes unless the leader had been silent for three round trips. Raft ignored a request for a vote
if a heartbeat had come in since the pre-vote, which we think wasted a term in the stall of 166 ms.
And the wait for the next term was sized by the slowest member, which was that leader. The slow
election under two one-way cuts went with these changes: it took up to 735 ms, and now takes 46 to
62 ms (40 seeds).

**Timeouts outlived their cause.** A frontend polls again after four round trips, and the lag had
stretched those. The new leader's log showed it ready 35 to 45 ms before its own first quorum check
was settled.

**Why it cannot bounce.** An episode of lag can cause an election only in the term in which it
began, and ends after 2 s without lag. So if whichever member leads begins to lag, that costs only
one election.

## Noisy members

Members that each pause for up to 30 ms twice a second held up to 7 elections in three faults. [The
failure detector](failure-detection.md#how-the-timeout-is-derived) backs off when false alarms fill
a leaky bucket, but that bucket drains 0.8 alarms a second, and so hardly filled. The detector
ignored one piece of evidence: that the deposed leader had come back at once. A leader that is back
within 45 ms now raises the slack in the timeout to 45 ms, for 4 to 16 s. The first such pause still
costs an election.

Our first rule timed the pause from the first unanswered poll. With sparse polls a hiccup of 50 ms
then passed for a brief one, so it now runs from the leader's last message.

Changing the timing also showed a split vote, which cost 100 ms in the simulator: a member gave its
pre-vote to a rival of lower rank, and stood for election as well. It now yields to whoever came
first.

## Blocked UDP

The p99 of 52 to 64 ms at peak is the cost of TCP, and not of switching to it. All nine cores of the
servers were busy, 62% of the time in system calls. A cluster whose UDP was blocked from the start
had 53 to 56 ms. We made the pacer believe the delays that TCP gateways report, got 52 against 58 ms
in one pair of runs and 53 against 54 in another, and took it out again.

The stall was ours. A gateway copies a retry over TCP once its session has been silent for long
enough. A late answer to an earlier batch restarted that silence, so the retry was not copied, and
the next chance came a round of retries later. We saw stalls of 274 and 331 ms. The silence is now
counted from when the open batch was first sent.

## Zones

The lab's forwarders deliver a third of the packets over 1 ms late at peak, so it cannot measure
zones there. With 1,000 gateways they deliver on time, once they get the cores that the load does
not need.

That left a p99 of 24 to 26 ms, which is two round trips. A gateway kept several batches in flight
only if its round trips were steady and its frontend was not pacing, and real round trips are seldom
steady. But the frontend says how long it held each batch, and the least of those times is its own
round trip to a majority. We now go by that, and allow twice as many polls in flight at the
frontends. That gave 14.6 ms with 500 gateways, and 17.2 ms with 1,000.

Taking the least time over a window of 400 ms fed a simulated overload, because a queue then passed
for distance. So the window is 2 s, and the full gain takes up to 4 s after a network has changed.

## A frontend that pauses while it paces

Without relays, a follower that got only a fifth of a core held the p99 at 16.9 ms, against 1.9 ms
with no fault. Its gateways did not leave. Hedges that overtook it counted as needless, because it
was pacing. Races missed its pauses, because a gateway sends just after an answer, when the frontend
is awake.

So a gateway must recognise a pause. Counting every answer that took over 12 ms as one fed a
simulated overload. A slow answer now counts as a pause only if a timely answer follows it.

## What is left

- Under a capped leader, about one fault in three makes a route wait over 150 ms: we saw up to
  199 ms. The new leader's goroutines ran only every 30 to 45 ms just after the election, when seven
  busy processes shared nine cores. With 17 cores and half the rate, routes waited 86 to 98 ms, but
  the generator was then overloaded (stalls of up to 156 ms), so we have not proved that this is the
  lab.
- Retries and races add more than the allowed 10% to the messages while a gateway spends its saved
  tokens: 12% with a tenth of all packets reordered, and 23% with a tenth lost, where 19% of the
  batches must be repeated anyway.
- Relays that are saturated push some gateways onto members. A member that was sick does not get
  those back, because gateways never move to a member for the sake of load while there are relays.
  The benchmark then reports that the load did not spread out again.
