# A load generator that can be believed

**Summary.** With 500 ordinary clients on each core, the gateways of `bench all` waited for each other, and nearly every row said GENERATOR-BOUND. Each worker now drives the
real client from one epoll set and one heap of timers, and measures its own part of one wait in 64. This is no gain for users, so compare builds only under the same generator.

## The options

| option | verdict |
|---|---|
| A goroutine and a Go timer for each client | Kept as `--client meridian`, since most programs run the client so. It is the default for light loads, and the fault tests use it. |
| Calling `Poll` on every client that awaits an answer | Removed. Each look is a system call, so the sweep grows slower just as more clients wait. |
| One epoll set and one heap of timers, through `client.WithEventLoop` | **Chosen,** as `--client polled`. It is the default from 15,000 requests a second for each core of the machine. |
| A generator that speaks the protocol itself | Not taken. It would leave out the hedges, races and Checks, which are part of what is measured. |

The client had to change a little, since a polled one told its owner neither its socket nor the time of its next retry.

## What the generator's own lag is

A traced request has six stages. Three are the generator's: from when the request was due until it was made, from when its batch was due until that left, and from the kernel's
stamp on the answer until its delivery. *Own lag* is the p99 of their sum, and a row says GENERATOR-BOUND if that is over a fifth of the p99 wait. It is an upper bound in that it
includes the client's own work, and a late request that would have waited for its batch anyway. It leaves out answers that lie unread in a TCP connection, and lookups.

## The generator's gain by itself

The product is 34cd99f6 throughout, on a quiet machine of 32 cores, under TLS. Each figure is one run, or one window of 20 to 40 s, and no answer was wrong. Times are in ms. The old
generator's own lag is the sum of two estimates. Runs in which the host withheld over 0.2 cores on average are marked †.

| load and figure | old generator | its own lag | new generator | its own lag |
|---|---|---|---|---|
| The whole target: p99 of four windows in a row | 42.5†, 322† (two runs) | 38, 127 | 28.9, 141, 92.7, 145 | 2.5, 2.9, 2.5, 3.0 |
| The same: median | 11.8†, 17.4† | | 5.8, 5.4, 4.6, 5.2 | |
| The same: longest wait | 192†, 709† | | 94, 418, 269, 371 | 10, 10, 6, 11 in that second |
| The same: lookups' p99 | 158†, 1,573† | | 137, 256, 217, 222 | not measured |
| The same: stall for a frozen leader, and a killed one ‡ | not run | | 112, 251 | 28, **227** in that second |
| The same: longest lookup through those ‡ | not run | | 1,012, 1,253 | |
| The same: p99 in a flood of 6 million a second ‡ | 7,406† | 7,884 | 1,548 | **1,458** |
| With 200,000 ranges: p99 | 191 | 23 | 62† | 3.2 |
| The same: p99 in a flood of 5 s | not run | | 119† | **91** |
| Without placement: p99 | 17.5, 13.6 | 13.1, 9.3 | 11.8, 8.1, 9.6 | 0.8, 0.5, 0.4 |
| The same: p99 in a flood of 5 s | not run | | 33 | **9.5** |
| 4,000 gateways on 4 server cores: p99 | 213 | 0.5 | 151 | 0.4 |
| The same: longest wait | 499 | | 381 | 1.3 in that second |
| 2,500 even gateways: p99 | 4.7, 5.1 | 0.5, 0.4 | 5.0, 4.3 | 0.1, 0.1 |
| 250 gateways at 15,000 a second: p99 | 1.31 | 0.8 | 1.36 | **0.8** |
| The same: median | 0.59 | | 0.60 | |
| PD's client, 2,500 even gateways: p99 | 35 | 3.0 | 65† | 7.0 |

‡ The new generator did not yet touch its heap, and the members had the probe, as they did for 4,000 gateways. The last three rows run the same clients under both.

**Only the load without placement shows the generator's gain cleanly: 4 to 6 ms of 14 to 18.** At the whole target the old generator met a noisy host both times. An earlier, quiet
measurement of it gave 29 to 39 ms. Windows with a p99 near 100 or above held [a spell](where-the-time-goes.md#spells), and there the p99 says only how long that lasted.

## Where it is still the limit

- **A flood with lookups.** The workers were 94% busy, and a third of their time went to the clients' goroutines, which serve lookups and connections. The whole slowest 1% were at the
  worker of the busiest gateway, which asks for 600,000 timestamps and 3,000 routes a second on one core.
- **A killed leader,** in the one run of that: answers lay unread for up to 226 ms. We did not find why. Every client then tries to connect again.
- **A fleet's start,** where 500 clients shake hands on one core: the own lag was 350 ms.
- **Off peak,** where ordinary clients are used on purpose. Their lag is that of a sleeping Go process, which a real gateway has too.
- **A p99 of 5 ms at the target** needs an own lag under 1 ms. Nearly all of today's 2.5 ms is answers that lie unread, so the client must become cheaper, or send less.
- **A worker's collections** stop its gateways. They now come only when its heap of 1 GiB is full, and no longer every two minutes. The worst seconds' longest own lag shows such a stop.

## The second round

In a flood, a profile gave the generator's own part of a request about 0.45 µs, and the client's 0.3. It now draws a gateway from an alias table, reads the clock once for eight requests, and
writes the shared highest timestamp once for a batch. The check loses nothing by the last, since a wrong answer inside a batch is a duplicate. Its epoll set and heap [moved into the client](client-cost.md),
and an ordinary client's lag is now taken from the kernel's stamps. We did not time these changes by themselves.

In a fleet's start, handshakes ran in a row. Ending the worker's sleep with a deadline did not stop that, since the worker was by then in the run queue, behind them. A goroutine that a timer wakes
now drives the loop. With 2,000 gateways on five cores, the own lag fell from 1,155 ms to 408 with the deadline, and to 291.

**The goal of 1 ms is missed.** At the target's load with 200,000 ranges the own lag is 2.2 to 5.4 ms, nearly all of it answers that lie unread in bursts. In a flood it is 33 to 52 ms.
The 70 s of set-up are not the generator's: in a profile the leader absorbed reports on one goroutine, and the made-up nodes used one core.

## Wrong guesses

- **We took the first lag at the target for saturated workers.** It was 5.3 ms in the first half minute, and 10 to 12 ms afterwards. By then the lookups' garbage had used up the memory
  that the handshakes had left, and requests were made 4.4 ms late at the p99. Touching the heap beforehand brought that to 0.3 ms, and the lag to between 2.5 and 3.0.
- **The first traces showed answers unread for 158 ms** at workers that were 79% idle. We had applied the socket's latest stamp to answers that came over TCP too.
- **We took the machine for quiet.** Its host withheld from nothing to 9 cores, changing by the minute, and at 9 the p99 without placement was 130 ms. So each row now has `stolen`.
- Dealing the gateways for a burst in a flood, and not for the mean rate, was not measured by itself. The flood's p99 was 3,719 ms before it, on a noisy host, and 1,548 after.
