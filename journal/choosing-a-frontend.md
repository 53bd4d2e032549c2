# Choosing a frontend: race them, and hedge on a budget

**Summary.** Gateways chose a frontend by the load that it announced, so they stayed on relays that
were slow or cut off, and lost seconds when UDP was blocked. They now hedge, which is to send a late
batch to another frontend too, within a budget of 8% more messages, and they compare two frontends
by racing one batch through both. At the peak load, a relay that gains 8 ms leaves the p99 wait at
14 ms instead of 48 ms, and relays that are cut off cost 38 to 162 ms instead of an outage.

`client/gateway/doc.go` has the rules, and
[runs/choosing-a-frontend.md](runs/choosing-a-frontend.md) has the first measurements. Figures
marked *simulated* come from that package's tests: 60 real gateway cores at 600 requests a second
each, against a model of the frontends.

## How to tell that a frontend is slow

| design | verdict |
|---|---|
| Believe the loads that frontends announce in the roster (a3ea655) | A sick relay answers little, so it looks idle and attracts gateways. |
| Time a Ping to each | Not built. It misses the frontend's own path to the leader, and a relay that is cut off answers pings best of all. |
| Keep an average wait for each | Not built. The current frontend is sampled always and the others seldom, so a hiccup of the leader counts against only the current one, for all gateways at once. |
| **Send one batch to two frontends, in a race** | What the two waits share cancels out, and a sign test needs no model of the noise. It costs one message. |

Load still has to be spread when all frontends are equally fast. So the old rule of moving to a less
loaded frontend stayed, but it now only proposes a move. The proposed frontend must first pass a
*trial*, a few races in which it is not slower. That one change also deals with frontends that lie
about their load, and with idle frontends in other zones, because both lose the trial.

To leave a frontend for speed takes twice the difference that stops a move for load, so there is a
band in which neither rule acts. A liar can therefore hold gateways at up to 2 ms, or a quarter,
over the best round trip. In one of seven seeds, a small relay that claimed to be huge raised the
simulated p99 from 1.4 to 4.5 ms, just over the 3 ms that issue 14 allows.

## When to ask again

The first version of the fast lane retried after 4 ms and [collapsed](fast-lane.md), so it settled
for a timeout of 12 to 32 ms. With 1% packet loss, 2% of batches lose their request or their answer,
so the p99 wait *is* that timeout. What was missing was a budget for retries, and not a longer
timeout. The timeout now rises when too many hedges prove needless, because the first answer came
after all. A batch that was really lost never raises it.

| simulated network | p99 with no fault, ms | p99 at 1% loss, ms | extra messages with no fault | extra messages at 1% loss |
|---|---|---|---|---|
| a quiet network | 1.4 | 2.7 | 0.3% | 2.6% |
| a noisy one | 11.6 | 14.9 | 2.9% | 5.4% |

An election of 25 ms draws three retries from a gateway, and no move. That is fewer messages than it
would have sent had nothing happened. The budget is a token bucket, and so bounds retries only in
the long run. The saved tokens are spent in the first second of a large fault, when retries reach 20
to 35% of a much reduced number of batches.

## What we got wrong

- **A member had to beat a relay by half the wait.** Gateways spare the members while there are
  relays, so a member must win its races by a margin. But another zone adds only 10 ms to a wait
  that is already 15 ms on a noisy network, and 5 of 90 gateways stayed outside their own zone. The
  margin is now capped at 5 ms.
- **A gateway raced every frontend in turn when its waits rose.** Races that could not be won used
  up the budget, and gateways took up to 6 s to find their zone. Trials now come first, and races
  that find nothing better back off.
- **One unlucky race ended a trial** of a member that was being spared, and the next trial came only
  after 6 s. A failed trial is now repeated soon, with backoff.
- **A gateway allowed more batches in flight whenever its round trip grew.** With one batch in
  flight, a round trip of 10 ms makes a simulated p99 of 21 ms, and with eight it is 12 ms. But a
  standing queue looks just like a longer path, so the first form fed an overload. A gateway now
  believes in a longer path only while its frontend says that it has room.
- **Gateways hedged while all frontends were saturated.** When all frontends suddenly lost most of
  their capacity, each gateway moved four times in a second, and the simulated stall was 89 ms. A
  hedge there only moves the queue. So a gateway now waits longer before it hedges while its
  frontend is pacing, which we call *lazy* hedges, and that stall is 64 ms. Where frontends only
  pause for 4 ms, lazy hedges cost something: a simulated p99 of 4.6 ms instead of 3.5 ms.
- **The number of a retry chose its frontend from a list.** When a session ended in the middle of a
  round of retries, the list shifted, and a frontend lost its turn. Seed 6 showed that as a stall of
  340 ms. A round now has a cursor.

The tests run seed 1, and `-seed` picks another. Seed 4 missed a limit because of the small lying
relay above. It passed once a race in which the proposed frontend takes twice as long no longer
counted as a draw. In seed 6 one of five relays had 37% of the requests, where 35% was allowed.
Gateways even out messages, which are what a frontend pays for, so the test now puts that limit on
messages.

## Blocked datagrams

a3ea655 gave up on UDP after three rosters with no datagram, a second apart. Giving up after a few
milliseconds of silence would move every gateway to TCP in each election, when the members can least
afford it. So after a silence, a gateway only sends one copy of its retry over the TCP connection.
It concludes that UDP is blocked if that copy is answered while datagrams still bring nothing.

## P8 under every pattern of links

`TestEveryPatternOfBrokenLinks` in `groupsim` runs the shipped cores of three members, two relays
and gateways. It has 1,332 patterns of broken links among the servers: each of the 37 sets of
one-way cuts that leave a majority, with each of 36 sets of cuts at the relays. Beside each it runs
a gateway for every set of its own links under which P8 promises service. With one broken link no
request waits over 150 ms, and with any number none does after the first second. Routes are not
simulated. The gateways of one pattern share one simulation, to save time. With `-patterns-alone`
each has its own, which passed too.

It showed one slow election. When the leader cannot be heard by one follower and cannot hear the
other, a successor took 77 to 735 ms, with a median of 94 ms. That has [since been
mended](lagging-leaders.md).
