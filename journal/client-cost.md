# What a message costs the client

**Summary.** With hundreds of clients in a process, a message's cost is mostly cache misses, and over a third of them were in waking a goroutine and a timerfd for each client.
Clients now share one epoll set and one heap of timers for each processor. A process's only client runs the same code, and gains nothing.

## The problem, and how we knew

A profile of 500 lingering clients on one core had no function of ours above 2%. `sendto` took 23%, with its delivery over loopback. The timerfd's four system calls and its goroutine took about 20%,
and the readers' goroutines about 14%. Go spent 3% more on scanning its heap of timers, which it does whenever a timer that was reset falls due.

A backlog also made requests dearer. A client took its own lateness for the network's. It reported that as a queue, searched for a faster frontend, and if it was steadily 10 ms late, allowed
itself eight batches in flight.

## The options

| option | verdict |
|---|---|
| **An epoll set and a heap for each processor,** each with the timer that a client had | **Chosen.** Epoll is level-triggered, so the guess whether another datagram waits has gone. |
| Shared timers only | Not built. It leaves the readers' 14%. |
| Shared loops only from the ninth client on | Not built. Benchmarks would then run code that gateways do not. |
| One socket for a process, with `sendmmsg` | Not built. It would halve the kernel's part, but only for load generators, and their 10,000 gateways would look like 20 to the members. |

Besides, a request that joins a gathering batch no longer works out when that is due. And `recvmsg` brings the kernel's time of arrival, which the reported delay, the limit on batches in
flight and the search for a faster frontend now use. Races and hedges keep the time of reading: lateness cancels out in a race, and should make a hedge lazier.

## What it gained

[This program](runs/client-cost/main.go.txt) runs ordinary clients in one process under TLS, and divides all its processor time by its messages. The members were made to demand a fixed linger.
Both builds ran once, side by side, on an EPYC VM. Below saturation the figure includes the process's sleeps and its 4,000 ticks a second, which are the same for both.

| µs for a message | before | after |
|---|---|---|
| 500 clients on one core, 200,000 requests a second, a linger of 4 ms | 28.6 | **15.8** |
| The same: p99, in ms | 30.2 | 14.9 |
| 30,000 requests a second | 33.1 | 30.9 |
| 20,000 requests a second, and no linger | 31.2 | 33.6 |
| One client with 50,000 blocking calls a second, in % of a core | 75 | 80 |

**So the cost nearly halves where a process is saturated, and elsewhere it does not fall.** In a profile of a flood, `sendto` and `recvmsg` were nearly half of the loops' time.

| `bench all --ranges 200000 --client meridian`, with even shares too; ms | before | after | after, once a backlog lets other goroutines run |
|---|---|---|---|
| median | 8.5, 9.5 | 3.5, 3.6 | 3.0 |
| p99 | 35.6, 37.6 | 18.7, 15.8 | 11.5 |
| thousands of messages a second | 372, 356 | 495, 465 | 504 |
| a flood: p99 | 71 | 52 | 84 |
| the same: thousands of messages a second | 322 | 584 | 566 |

The first two columns have two periods of one run each. The last is from a later build and another VM, and traced its slow lookups.

## Lookups

A lookup set up its hedges before it sent anything: a goroutine for its first copy, a context, a channel, maps, and a timer that fired at once. It now waits for its first copy alone, and does the
rest only if that is late or fails. By a profile that was a third of its cost. **The gain was not measured cleanly,** and a frame still has a goroutine, a context and two timers. The p99 of lookups
at the target's load is still 27 to 41 ms. We did not touch the members' ticks, nor the rule that a Router has one frame under way, by which a lookup can wait for two round trips.

## Wrong guesses

- **"A timer's goroutine takes its turn like any other."** It runs next, so a loop that always had something due kept the run queue waiting for 30 ms and more. It now yields after a long turn.
- **"With the connections gone, lookups are a small part."** In a flood they are still a fifth of the workers' time, at about 120 µs each.
