# A load that can be believed

**The problem.** The figure that matters is a p99 of a fraction of a millisecond, from 2,500 real clients, with
every answer checked, on the 22 cores that the servers leave. A generator that is slow, or that waits for
answers, measures itself. `bench timestamps` is built so that its own part is small, and is reported.

## What counts as a wait

Requests fall due by a Poisson schedule that no answer can change. A wait runs from then to the successful
answer. A failed request is tried again within about a millisecond and its wait goes on; one that is never
answered counts with its wait until the run gives up, 10 s after the end. No request is ever dropped: when a
worker has a million waiting it holds the schedule back, and the late ones are still timed from when they
were due. `own lag` is how late requests were handed to their clients, and is included in every wait.

`client-go` sleeps 250 to 500 ms after any failed timestamp, and this load does not. So read `errors` beside
the stock client's stalls.

## Processes, not goroutines

Each worker is a process with `GOMAXPROCS=1`, so that gateways share a scheduler and a heap with a hundred
others and not with thousands. It sleeps on a timerfd through Go's poller, since Go's timers round up to a
millisecond when the scheduler is idle, and a spinning goroutine would keep the clients from their sockets.

Measured with 2,500 stock clients at 1.5M/s against a bare counter, 6 s runs, on a Xeon that was shared but
mostly idle:

| change | p99 | own lag, p99 |
|---|---|---|
| heap may grow to 170 MB, then fivefold | 36, 37, 36 ms | 11 to 12 ms |
| heap may grow to 1 GB or more | 23 ms | 3.2 ms |
| and fewer collections in the server | 13, 15 ms | 3.6, 3.7 ms |
| and each worker pinned to a core | 30, 22 ms | 9.7, 7.1 ms |

A stock client holds about 700 KB, mostly pointers, so one collection of a worker's 119 clients took 170 to
220 ms, and all workers collected at the same moment. Real gateways would not share that pause. I expected
pinning to help, as it does in the floor. It lost, probably because a pinned worker cannot step aside from
whatever else lands on its core.

With our own client, copying two histograms into new memory at each tick took 3% of a worker's profile, all in one
piece, which is enough to reach a p99. A worker now only lists its waits, in buffers that it uses again, and the
merge counts them. Huge pages for the workers' heaps were tried only on a machine too busy to tell, and left out.

## Checking P1 at 6M/s, in bounded memory

Keeping every (sent, received, timestamp) and sorting them at the end would take 32 GB for 15 minutes at peak.

- **Order.** All workers share one word of memory, the highest timestamp received by anyone. A request reads it
  just before it leaves, and its answer must be above that. This is P1 itself, exactly, with no clock.
- **Order between machines.** Each machine sends that word to another, a thousand times a second, and raises its
  own by what arrives. What has arrived was received before anything that is sent afterwards, whatever the clocks
  say. This is a sample: it is as sharp as the network is quick.
- **Uniqueness.** Workers send every timestamp to the merge, which keeps a bit for each for one to two minutes.
  An older repeat is caught by the check of order, unless its request waited longer than that. Fed 15 made-up
  minutes at 1.5M/s, the merge held 27 to 36 MB throughout.
- **Between machines** the same merge reads saved files in place of workers' pipes.

Tests give the checker a duplicate that is in order, a unique timestamp that goes back, a duplicate across two
files, and a machine that is served from the past, and each is caught.

## Faults

`bench failover` starts a fresh group for each kind of fault. Only cuts and disk faults use a lying machine, so
kills, freezes and SIGTERM are measured on the processes as they ship. A fault is held for a second, and then
until another member leads and no gateway has a request overdue: a stuck gateway shows in no percentile until it
is answered, and mending on a timer would cap its stall at the timer. The worst stall includes the victim's return.
