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
