# A load generator that can be believed

**Summary.** We must measure a p99 wait of a fraction of a millisecond for 2,500 real clients, and
check every answer, and a generator that is slow or that waits for answers would measure only
itself. `meridian-lab bench timestamps` is therefore an open-loop generator, made of single-threaded
worker processes, which times each request from when it was due. It reports its own lag beside every
result, and checks order and uniqueness at the peak load in 27 to 36 MB of memory.

The generator has the 22 cores that the servers leave.

## What counts as a wait

Requests fall due by a Poisson schedule that no answer can change, which avoids coordinated
omission. A wait runs from when the request was due until its successful answer.

- A failed request is tried again within about a millisecond, and its wait goes on.
- A request that is never answered counts with its wait until the run gives up, 10 s after its end.
- No request is ever dropped. When a worker has a million waiting, it holds the schedule back, and
  the late ones are still timed from when they were due.
- `own lag` in the report is how late the generator handed requests to their clients. It is included
  in every wait.

`client-go` sleeps for 250 to 500 ms after any failed timestamp, and this generator does not. So a
real application would stall for longer than a stock client does here, whenever the report shows
`errors`.

## Processes, not goroutines

Each worker is a process with `GOMAXPROCS=1`, so that a gateway shares a scheduler and a heap with a
hundred others, and not with thousands. A worker sleeps on a timerfd, through Go's network poller.
Go's own timers round up to a millisecond when the scheduler is idle, and a spinning goroutine would
keep the clients from reading their sockets.

The table is from 2,500 stock clients at 1.5 million timestamps a second, against a bare counter.
Runs took 6 s, on a Xeon that was shared but mostly idle. Each row adds to the one above it.

| change | p99 wait in each run | p99 of the generator's own lag |
|---|---|---|
| A worker's heap may grow to 170 MB, and then fivefold. | 36, 37, 36 ms | 11 to 12 ms |
| It may grow to 1 GB or more. | 23 ms | 3.2 ms |
| The server collects garbage less often too. | 13, 15 ms | 3.6, 3.7 ms |
| Each worker is pinned to a core. | 30, 22 ms | 9.7, 7.1 ms |

A stock client holds about 700 KB, mostly pointers. So one garbage collection of a worker with 119
clients took 170 to 220 ms, and all workers collected at the same moment. Real gateways would not
share that pause.

**A wrong guess.** I expected pinning to help, as it does in the bare counter's own generator. It
lost, probably because a pinned worker cannot move away from whatever else lands on its core.

With our own client, a worker copied two histograms into new memory at each tick. That was 3% of its
profile, all in one piece, which is enough to affect a p99. A worker now only lists its waits, in
buffers that it reuses, and the process that merges the workers' results counts them. Huge pages for
the workers' heaps were tried only on a machine that was too busy to show a difference, and were
left out.

## Checking P1 at 6 million timestamps a second, in bounded memory

Promise P1 says that timestamps are unique, and that each is above every timestamp that any client
had received before the request was sent. Keeping the time sent, the time received and the timestamp
of every request, and sorting them at the end, would take 32 GB for 15 minutes at the peak load.
Instead:

- **Order.** All workers share one word of memory, which holds the highest timestamp that anyone has
  received. A request reads it just before it leaves, and its answer must be above that. This is
  exactly P1, and needs no clock.
- **Order between machines.** Each machine sends that word to another a thousand times a second, and
  raises its own word to whatever arrives. A timestamp that has arrived was received before any
  request that is sent afterwards, whatever the clocks say. This check is only a sample, and the
  quicker the network is, the more it catches.
- **Uniqueness.** Workers send every timestamp to the merging process, which keeps one bit for each,
  for one to two minutes. The check of order catches a repeat of an older timestamp, unless its
  request waited for longer than that. When it was fed 15 minutes of made-up timestamps at 1.5
  million a second, the merging process held 27 to 36 MB throughout.
- **Uniqueness between machines.** `bench merge` makes the same check on saved files, in place of
  the workers' pipes.

Tests give the checker a duplicate that is in order, a unique timestamp that goes back, a duplicate
across two files, and a machine that is served old timestamps. It catches each of them.

## Faults

`bench failover` starts a fresh group for each kind of fault. Only network cuts and disk faults use
the lab's hooks in the process, so kills, freezes and SIGTERM are measured on the processes as they
ship. ([Impaired networks](impaired-networks.md) later added faults that act on real packets.)

A fault lasts for a second, and then until another member leads and no gateway has a request
overdue. A stuck gateway shows in no percentile until it is answered, and if the fault ended on a
timer, the timer would cap that gateway's stall. The worst stall includes the moment at which the
failed process returns.
