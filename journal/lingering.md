# Lingering: counting the wait from a batch's first request

**Summary.** A busy frontend now tells gateways to send each batch a fixed time after its first
request, and holds that *linger* between bursts. A slow controller raises it while the
[pacer](pacing.md)'s interval has to exceed it, and lets it sink otherwise. At the target's load
without placement, the p99 fell from between 11.8 and 20.5 ms to between 9.5 and 11.6, with 30% fewer messages.
**That is far from the 6 ms that we wanted, and beside placement the gain is within the noise.**

> **Later work.** [Cores of their own](own-cores.md) changed the controller's numbers, and [a rule from the load](linger-from-load.md) then replaced it.

## The problem

The pacer's interval is a pause after each batch. A quiet gateway has nearly always finished its
pause, so each of its requests is a message, and the busy gateways pay with a long interval. With a
linger T, a gateway with the rate r sends r/(1+rT) messages a second, and no rule sends fewer for
that longest wait. By that model the target's bursts fit 850,000 messages a second with a linger of
3.8 ms, against a pause of 7.0 ms. The pacer also finds its interval anew in each burst, so the p99
is about twice the interval.

A prototype reached a p99 of 5.3 ms with pinned loops and a linger chosen by hand. Its controller
compared the peak rate of messages with an estimate of their cost, and chose 7 to 14 ms where 4.5
would do. A linger that was too short, with no pause behind it, gave 14 ms.

## The design

- **The interval never falls below the linger,** and the pacer works as before from there up. A
  linger that is too short therefore costs what the pause alone does, and there is no cliff.
- **The linger follows the interval's excess over it** (`internal/tso/frontend/linger.go`). All is
  measured as a share of the linger plus 1 ms. An excess of under a tenth is ignored, and at most
  0.15 beyond that counts. The linger sinks by a quarter a second, and ever faster while the interval
  is not needed. Under 0.5 ms it is sent as zero.
- **A batch of 32 requests does not linger.** It waits only for the excess.
- **The linger rises only while most messages come from gateways that can linger.** A fleet of 0.2.0
  is thus paced exactly as before. In a newer fleet, an older gateway gets the interval.
- **A linger counts as a pause** in a gateway's races, substitutes and lazy hedges, so a relay gains
  nothing new by demanding a long one. Retries do not linger, and count from when the batch left.
- **The ordinary client times a linger with a `timerfd`,** since an idle Go process is up to 1 ms late.

P1 is untouched: a request joins only a batch that has not left.

## The controllers, simulated

The commit "frontend: keep the rival controllers of the linger" has them all, and the next removes
them. The simulation has the real pacer and queues, and a ninth of the target's gateways and cores.
The stalls last 1 ms and come every 20 ms, on average. A cell is the p99 in ms, from one seed.

| controller | target | with stalls | 4 cores | 20 cores | even load |
|---|---|---|---|---|---|
| none | 11.8 | 14.7 | 36.8 | 2.5 | 3.4 |
| fixed at 2 ms (a) | 11.0 | 14.6 | 35.7 | 2.1 | 2.2 |
| fixed at 4 ms (a) | 9.5 | 13.9 | 35.1 | 4.1 | 4.1 |
| fixed at 5 ms (a) | 7.9 | 12.8 | 35.0 | 5.1 | 5.1 |
| rises while the queue is over a quarter of it (a) | 7.4 | 11.7 | 35.7 | 1.8 | 2.7 |
| the same, at half the speed (a) | 11.3 | 14.6 | 36.0 | 2.5 | 3.1 |
| rises while the queue is over half of it (a) | 10.5 | 12.8 | 35.6 | 2.5 | 3.3 |
| rises while a queue of an eighth stands for two rounds (a) | 7.1 | 11.1 | 35.6 | 1.6 | 2.1 |
| follows the whole excess (a) | 7.4 | 11.7 | 26.7 | 1.7 | 2.3 |
| follows the excess, up to 0.25 | 7.2 | 9.8 | 26.7 | 1.8 | 2.2 |
| follows the excess beyond 0.25 | 9.2 | 11.6 | 30.1 | 2.3 | 2.9 |
| follows the excess from 0.1 to 0.25 | 7.6 | 10.0 | 27.0 | 1.8 | 2.4 |
| the same, and the pacer allows a queue of a twelfth of it | 8.2 | 10.5 | 27.9 | 1.9 | 2.5 |
| from 0.1 to 0.25, and batches of 16 leave early | 7.7 | 10.2 | 30.8 | 1.7 | 2.4 |
| **the same with 32, which was chosen** | 7.5 | 9.8 | 28.7 | 1.8 | 2.4 |
| the same with 64 | 7.5 | 9.9 | 27.9 | 1.8 | 2.4 |

Rows with (a) measured seconds 2 to 4, and the others 5 to 8. The rows with (a) also had a flaw that
slowed the rise from zero where rounds are long, so their column for 4 cores says little against the
controllers that watch the queue. We preferred the excess because the pacer drains a queue whatever the
linger is, which hides that signal. We did not run those controllers on real processes.

Sending full batches early changes the median, from 4.4 to 3.9 ms at the target and from 14.8 to 9.9 on
4 cores, and costs 1.7 ms of the p99 there. Without any linger the medians are 2.6 and 16.3 ms. **On 20
cores the median rises from 0.2 to 0.9 ms,** since the linger that the bursts need is held in the lulls.
In a flood of three times the load, the p99 is 13.4 ms against 15.2, and a second after it 7.9.

## On real processes

These are rows of `meridian-lab bench all` on an EPYC VM of 32 cores under TLS. **Its host withheld 0.1 to
1 core in nearly every row,** so all figures are worse than a quiet machine's. No answer was wrong.

First, one cluster changed its controller every 2 s. A cell is the p99 in ms, and then the members' mean linger.

| | without placement | 200,000 ranges | 2,500 even gateways | 600,000 a second |
|---|---|---|---|---|
| no linger | 15.6, 17.9, 16.5 | 194, 23.7, 109 | 6.6, 7.0, 5.6, 6.7 | 1.6, 4.3, 266 |
| fixed at 4 ms | 27.1 | 229 | | |
| fixed at 5 ms | 399, 12.5 | | | |
| fixed at 8 ms | 14.5 | 22.8 | | |
| follows the whole excess | 16.1 at 6.6 | 252 at 16.7 | 6.7 at 3.1 | 5.5 at 1.6 |
| the excess beyond 0.1 | 340 at 13.6 | 53.8 at 10.2 | 6.5 at 1.7 | 5.0 at 0.5 |
| the excess beyond 0.25 | 23.0 at 5.5 | 22.9 at 6.9 | 3.7 at 1.1 | 5.5 at 0.2 |

That showed what the simulation had not. Following the whole excess takes noise for load, and lingers
where there is room. And a [spell](where-the-time-goes.md#spells) left a linger of up to 21 ms behind.
Hence the two bounds on the excess. Then the controllers took turns of 1 s. Each cell lists its p99s in order of size.

| | without placement | 200,000 ranges | 2,500 even gateways |
|---|---|---|---|
| no linger | 12.9, 14.8, 26.1, 29.6, 30.1, 226 | 27.6, 31.7, 32.8, 33.0, 75.3 | 4.5, 4.9, 5.2, 5.8, 7.2 |
| from 0.1 to 0.25, and no batch leaves early | 10.6, 10.6, 11.0, 14.6, 32.0, 139 | 19.7, 24.8, 26.9, 27.5, 221 | |
| **the same, and batches of 32 leave early** | 12.6, 13.2, 14.6, 14.9, 17.5, 28.9 | 21.1, 21.4, 24.3, 32.3, 201 | 4.0, 4.0, 4.1, 4.8, 5.0 |
| the same, and the pacer allows a queue of an eighth | 9.8, 14.5, 15.9, 16.1, 22.0, 25.1 | 17.3, 17.8, 20.4, 26.1, 153 | 3.4, 4.7, 4.9, 5.2, 6.7 |
| from 0.25 to 0.5, and batches of 32 | 13.0, 14.1, 15.5, 18.3, 22.5, 226 | 21.5, 21.9, 29.7, 34.6, 48.9 | 4.2, 5.2, 5.2, 5.6, 7.3 |

The middle three cannot be told apart. We chose the one with the lower median (3 to 5 ms, against 4 to 8
without early batches), and the fewer rules. Its linger was 4.3 to 6.1 ms without placement, 8 to 9 with it, and 1.3 to 1.8 on
the even load, except near spells. At 600,000 a second it was zero while the host was quiet. While the host took a
whole core it was 0.3 to 0.7 ms, and the median was 1.2 to 1.4 ms against 0.8 to 1.0.

With the ordinary client, 4,000 gateways and 4 server cores, the p99s were 24, 30, 34 and 277 ms on Go's timer,
against 28, 35, 37 and 253 with no linger. On a `timerfd` they were 19, 21, 23 and 34, against 37, 37, 38 and 45.

## The result

These runs alternate between the change and its parent, on a quiet host, with 6 s a row without placement and 3 s
for the others. Both builds serve [lookups in ticks](lookups-in-ticks.md), which the rows above did not.
In 17 of the 24 rows the generator's own lag was over a fifth of the p99. No answer was wrong.

| | before | lingering |
|---|---|---|
| without placement: p99, ms | 20.5, 11.8, 12.3 | 11.6, 10.2, 9.5 |
| the same: median, ms | 3.3, 1.9, 1.4 | 2.7, 3.0, 2.6 |
| the same: longest wait, ms | 77, 27, 148 | 37, 155, 23 |
| the same: thousands of messages a second | 668, 762, 818 | 525, 512, 541 |
| 200,000 ranges, first row: p99, ms | 16.3, 21.5, 18.7 | 21.1, 21.4, 20.4 |
| 200,000 ranges, second row: p99, ms | 35.1, 256, 22.7 | 16.2, 16.9, 24.1 |
| both rows: thousands of messages a second | 572 to 691 | 443 to 510 |
| off peak: p99, ms | 1.49, 1.25, 1.21 | 1.32, 1.41, 1.26 |
| the same: median, ms | 0.58, 0.57, 0.54 | 0.58, 0.58, 0.54 |

A first row begins 2 s after the load, when the linger is probably still rising.

## What stands in the way

- **Spells remain.** Turns with a p99 of over 100 ms came with and without a linger.
- **The linger sinks in a spell whose queue is taken for a pause,** since the pacer does not see those requests. It should be held then.
- **The p99 is the linger plus 5 to 15 ms,** where the simulation adds 2. We infer that the rest is loops and
  polls that wait for a core. The controller should follow any gain there without a change.
- **A linger needs about 0.6 s of saturation to grow from zero to 5 ms,** which is 3 s of the target's bursts.
- **Bursts that are over a second apart find no linger,** and are paced as before.
- Relays, three zones, real networks, failovers and 4 million ranges were not measured. Floods and fleets of older
  gateways were only simulated. A caller that waits for each answer before its next request
  now pays the linger in the lulls too.

## Wrong guesses

**"A short linger is a cliff."** Only with nothing behind it. With the pause kept, each fixed linger that was too short
was slightly better than none in the simulation. On real processes 4 ms was worse than none, in single noisy rows.

**"Holding the interval would slow older gateways."** In a simulated fleet that was mostly of them, it raised their
median but not their p99.
