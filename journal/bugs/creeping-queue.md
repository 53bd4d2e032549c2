# creeping-queue: a queue in the network came to pass for the path, until timestamps collapsed

**Status:** fixed.

**How it showed.** On [real machines](../runs/whole-target.md), three members without relays served 10,000 gateways under a trial pacer, with a p99 of 155 to 177 ms. Within a second of the switch to the
shipped pacer, the p99 was over 2 s, and a quarter of all requests came over TCP. A simulated crowd with Zipf's law, bursts and jitter shows a milder form from a clean start.

**Cause.** A gateway forgot its least round trip after 1 to 2 s. Jitter hides a short queue from the pacer, so that queue became the new minimum, and room was made for another.
The interval sank from 30 ms to 12, the queue took its place, and hedges then overloaded the network. With a minimum that is never forgotten, the simulation was steady.
Besides, the pacer ignored each round with under 10,000 messages a second. A relay with 2 slow cores is full at 13,000, and gets them in clumps, so it demanded 0.6 ms beside a queue of 8.
That limit is now 5,000, over 50 ms, in every row below. It makes no difference to that simulation.

**What was tried.** The figures are the simulated p99 of each second from the sixth to the sixteenth, in rounds of 60 ms.

| | p99 |
|---|---|
| no other change | 1.4 to 3.5 |
| a floor for the interval, of twice the mean delay | 1.9 to 2.3 in three seconds; it also over-paces a path that has become longer |
| a floor of twice the delays' deviation | 1.6 to 3.1 |
| an interval that is a quarter longer for three rounds in each second, as in BBR | 1.4 to 3.5 |
| both of those, with an interval that is longer by half | 1.4 to 1.7; a crowd that starts at once settles later |
| **a paced gateway keeps its minimum until the interval has grown by half** | 1.4 |

Those are single runs. Over five seeds, from the ninth second to the twentieth, the p99 is 1.3 to 1.6 with the fix, and 1.4 to 4.4 without.
**What remains:** a crowd that starts at once has never seen an empty queue, and in three seeds of five its p99 returns to 4 or 5 rounds once, after 4 s.

The losers are in the commit "frontend: give the interval a floor, and drain the queue each second". Our first guess, that bursts alone defeat the controller, was wrong.

**Test.** `TestAnUnevenCrowdIsPacedThroughBurstsAndJitter`.
