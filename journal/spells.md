# What starts a spell, and what sustains it

**Summary.** With no fault, waits rose to between 100 and 700 ms for a second or two, so we provoked such spells and switched off one suspect at a time. Holding up all members starts one, and
gateways' copies over TCP sustain it: they take a core from the loops, whose pauses then hide the queue from the pacer. **Nothing is mended yet,** since no one switch ended them.

## The experiment

The product is 76dcdd44 with [throw-away switches](runs/spells/trial.patch), on a machine of 32 cores (an EPYC VM). It has no lingering batches, and its loops ran at nice -5.
The host withheld 0.04 cores in the first run, and 0.42 in the second, which is noisy. Two copies of one scene ran side by side: 4,000 uneven gateways ask for
800,000 timestamps a second under TLS, with no ranges, and three members share 4 cores. No answer was wrong.

A trial sets a switch in every process, waits 0.6 s, provokes the members, and watches for 1.4 to 4 s. The switches take turns in a random order. A *spell* is a trial with a wait of over 100 ms.
A *bad tenth* is a tenth of a second whose p99 is over 50 ms. **With about 14 trials a row, only large differences mean anything.** The whole target was not tried.

## What starts one

| provocation | trials | spells | median of the longest waits, ms | longest wait, ms |
|---|---|---|---|---|
| One member collects garbage | 6 | 0 | 38 | 53 |
| One member is stopped for 50 ms | 6 | 0 | 57 | 78 |
| All three collect | 20 | **16** | 205 | 776 |
| All three are stopped for 50 ms | 6 | **6** | 207 | 504 |

So no collection is needed, and one member's collection did not suffice. These members share their cores, so one can hold up the others. Members on machines of their own may have fewer spells.

## Inside one

All members were stopped for 50 ms at the start of the second row. Each row is a tenth of a second, and the figures are of the three members.

| time, s | p99, ms | the pacer's intervals, ms | longest waits in the sockets, ms | datagrams hidden from the pacer, % | datagrams read | retries | messages over TCP |
|---|---|---|---|---|---|---|---|
| 0 | | 5, 10, 11 | 3, 3, 5 | 0, 0, 0 | 26,000 | 0 | 0 |
| 0.1 | 117 | 10, 0, 24 | 89, 105, 91 | 58, 94, 38 | 12,000 | 26,600 | 5,700 |
| 0.4 | 285 | **0, 0, 0** | 252, 252, 260 | 88, 96, 96 | 13,000 | 8,100 | 3,500 |
| 0.7 | 228 | **0, 0, 0** | 165, 176, 212 | 91, 92, 92 | 10,000 | 10,000 | 3,100 |
| 1.0 | 272 | 59, 0, 30 | 102, 243, 205 | 0, 95, 72 | 18,000 | 7,700 | 1,100 |
| 1.4 | 67 | **70, 63, 19** | 0, 0, 7 | 0, 0, 0 | 14,000 | 0 | 0 |
| 1.9 | 34 | 20, 19, 3 | 8, 0, 0 | 0, 0, 0 | 20,000 | 0 | 0 |

This is one of the worst. The others that we read looked alike, though in some only one or two members went blind.

1. **The members read half as many datagrams as before,** and most of those are retries.
2. **The pacer is blind.** After a loop has not read for 8 ms, `pauseWatch` hides all that was in its socket. That was meant for one freeze. Here the next pause comes before the hidden queue
   has been read, so the pacer sees neither delay nor traffic, and lowers the interval to 0.
3. **Once it sees again, it overshoots** to 60 or 80 ms, and needs half a second or more to come down, with empty sockets.

## Each suspect by itself

This is the first run. All three members collect in each trial.

| switch | trials | spells | median of the longest waits, ms | longest wait, ms | mean bad tenths | most bad tenths |
|---|---|---|---|---|---|---|
| None | 20 | 16 | 205 | 776 | 7.5 | 16 |
| Gateways retry only after 250 ms | 13 | 6 | 96 | **168** | 2.6 | 4 |
| Gateways send no copies over TCP | 13 | 6 | 92 | **221** | 3.3 | 10 |
| They send copies, but never switch to TCP | 14 | 12 | 172 | 364 | 5.6 | 13 |
| No races or failovers | 13 | 7 | 116 | 677 | 5.1 | 17 |
| No substitutes | 14 | 9 | 126 | 439 | 5.6 | 22 |
| A gateway keeps its pace when a standby answers | 14 | 7 | 99 | 489 | 4.1 | 16 |
| Frontends drop requests that have waited 25 ms | 13 | 11 | 323 | 540 | 4.5 | 10 |
| They do not hold requests that come too early | 14 | 11 | 244 | 712 | 7.5 | 18 |
| The pacer sees the queue of a pause | 14 | 7 | 109 | 351 | 7.8 | 21 |
| The interval cannot fall while the pacer is blind | 14 | 8 | 142 | 472 | 5.1 | 18 |
| The interval is at least 8 ms | 14 | 10 | 217 | 614 | 5.1 | 11 |
| The collector has no idle mark workers | 14 | 5 | 87 | 358 | 4.1 | 15 |
| Neither those nor copies over TCP | 13 | **2** | 57 | **158** | 1.3 | 5 |
| All threads but the loops run at nice 15 | 13 | **0** | 54 | **87** | 0.4 | 2 |

## The second run

It repeats the best switches, and adds the other provocation.

| switch | all stopped: spells | longest wait, ms | mean bad tenths | all collect: spells | longest wait, ms | mean bad tenths |
|---|---|---|---|---|---|---|
| None | 14 of 14 | 444 | 9.9 | 11 of 14 | 557 | 9.9 |
| Retries only after 250 ms, and so next to no copies | 3 of 13 | 127 | 1.7 | 7 of 13 | 165 | 2.8 |
| **No copies over TCP** | 5 of 14 | **150** | **1.9** | 12 of 14 | **219** | 4.5 |
| A loop that has work does not yield its core | 14 of 14 | 437 | 8.8 | 12 of 13 | 519 | 9.9 |
| That, and no copies | 7 of 14 | 165 | 2.4 | 12 of 14 | 189 | 5.1 |
| No copies, and the interval cannot fall while the pacer is blind | 5 of 14 | 724 | 4.0 | 12 of 14 | 316 | 5.0 |
| Those two, and no idle mark workers | | | | 7 of 14 | 565 | 5.9 |
| Other threads at nice 5 | 12 of 14 | 461 | 5.8 | 5 of 13 | 187 | 3.8 |
| Other threads at nice 15 | 7 of 12 | 146 | 2.8 | 4 of 14 | 123 | 2.6 |

In the trial that reached 565 ms, the generator itself lagged by up to 79 ms, so that was probably the host. We did not read the one that reached 724 ms.

The next table says who had the 4 cores. *Queued* means the tenths in which a datagram had waited over 50 ms at every member. Rows with few tenths are mostly the stop itself.

| state | tenths | the loops, cores | other threads, cores | datagrams read a second | messages over TCP a second |
|---|---|---|---|---|---|
| Calm | 180 | 3.05 | 0.69 | 215,000 | 190 |
| Queued after a stop | 86 | 2.02 | **1.60** | 146,000 | 19,900 |
| The same with no copies | 14 | 1.98 | 0.54 | 175,000 | 10 |
| Queued during and after collections | 56 | 1.94 | 1.91 | 140,000 | 17,500 |
| The same with no copies | 13 | 1.95 | **1.90** | 166,000 | 0 |

A datagram costs the loops 14 µs, in a spell as in calm. By difference, a message over TCP costs the other threads about 45 µs. A gateway copies a retry once it has heard nothing for 30 ms, so
**any queue of over 30 ms draws copies, which take a third of the loops' time, and so keep the queue.** The collector takes as much, but only for the 300 to 450 ms that it runs.

## Wrong guesses

- **"Retries keep the sockets full."** After a stop, retries as datagrams did next to no harm: 1.9 bad tenths with them, and 1.7 without.
- **"The blind pacer is the root."** The traces made it look so. But showing it the queue left as many bad tenths, and holding its interval added nothing once the copies were gone.
- **"Frontends waste their time on stale requests."** Dropping them left the spells, and raised the median of the longest waits.
- **"A loop with a backlog gives its core away in `sched_yield`."** Not yielding changed nothing.
- **"Nice 15 ends them."** It did in the first run only. It also makes a collection take 680 ms instead of 400, and [a wider gap in priority once slowed elections](after-the-election.md#wrong-guesses).
  We did not measure elections or lookups under it.

## What should be built

1. **Send no copy for a silence that a queue explains.** Copies cannot simply go, since they rescue a gateway whose datagrams are blocked. While any frontend has lately paced the gateway, or
   answered a datagram late, the first copy should wait for `batch.MaxRetryGap`. That makes blocked datagrams dearer at the peak, which must be measured, as must a killed and a frozen leader.
2. **Keep the collector off the loops' cores.** Without copies, collections still gave waits of up to 220 ms. Leaving out idle mark workers helped in the first run, but takes a changed runtime.
   A heap with little to mark, or other processes for placement and connections, would remove the cause.
3. **Then look at the pacer again.** It should tell one freeze from many short pauses, and come down from an overshoot in less than half a second.

A linger alone will probably not do: an interval of at least 8 ms left 10 spells in 14 trials.

## Repeating it

```sh
git checkout 76dcdd44 && git apply trial.patch && bash client/trial/build.sh
bash client/trial/two.sh 260 gc3,gc1,all50,one50 base,noretry,notcp,noblind,noidle,nice
```

It needs root and 32 cores. Each further call of `two.sh` prints another page of the same results. `client/trial/drive.py` names the switches.
