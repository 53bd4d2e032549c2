# A stock client's request without a goroutine

**Summary.** Once stock PD clients were spread over the members, their p99 wait on one machine was
1.4 to 1.7 times a3ea655's, because three saturated processes shared the cores, each with thousands
of runnable goroutines. A request now wakes a goroutine once and not three times, and busy clients
are no longer moved to and fro. The p99 is 0.85 times a3ea655's on shared cores, and about 0.4 times
where each member has its own.

## What "no queue" can mean for this client

[Pacing](pacing.md) removes the queue for our own client. The stock client sends its next batch as
soon as it has an answer, and the batch is closed before the server can say anything. If a frontend
takes a time T to serve each of its streams once, a request waits up to T in the client and then T
more. Holding answers back only moves the queue, and alternating long and short rounds leaves the
sum the same. So we did not pace it. What is left is to shorten T, through more frontends and
cheaper messages, and to keep T the same for everyone.

## What the profile showed

We had suspected the meter that counts a caller's memory, and [the limits on each
identity](sharing-by-identity.md). Neither showed: the meter never sees a bypassed message, and the
gateways' profile was the same for both builds. What did show was this.

| finding | what was done |
|---|---|
| Parking, waking and channels missed the cache for every message. | The goroutine that reads the connection passes the request to the loop, and a few writer goroutines write the answers in order (`bypass/shortcut.go`, `frontend/writers.go`). |
| New connections took half of all allocation, seconds after the start. Clients were being moved. | A frontend counts as slow only after [a slow second](stock-steering.md#choosing). |
| Each client checks the health of each member every second: 7,500 calls a second. | A steered client is told of no followers, so it checks only its frontend. |

The first and the last were changed together, so their parts of the gain are not known.

A writer goroutine serves many clients, so it must never wait for one. TLS cannot resume a write, so
the buffer that makes writes return at once lies under it (`port/outbox.go`). Whatever is unusual,
such as a closed window, a second request in flight or an identity over its share, goes the old way.

## The result

afd36fe against a3ea655, alternately, with `bench failover --kinds none --client pd` for about 6 s a
run on 27 cores of an EPYC VM. Other work ran on its other five. No run had an error or a wrong
answer.

| p99 in ms, members on | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|
| 8 shared cores | 54 | 55 | 57 | 48 | 48 | 47 |
| 4 shared cores | 105 | 127 | 123 | 106 | 110 | 86 |
| 2 cores of their own each | 201 | 165 | 160 | 70 | 54 | 75 |

On 8 cores the gateways are saturated too, and their own lag has a p99 of 12 ms. With 10 for the
members they fell behind by up to 1.6 s, with either build, so those runs say nothing. With 2 cores
each, three of the six runs had an election with no fault, one of them ours.

| one caller in a closed loop, median in µs | a3ea655 | now |
|---|---|---|
| the client that we build with, worst of three runs | 555 | 337 |
| the same, best of three | 531 | 279 |
| our own client, worst of three | 207 | 215 |
| `pd-tso-bench -c 1`, worst of one and two runs | 728 | 457 |

A lone answer is written by the loop itself, which that buffer has made safe.

## What did not help

On 4 shared cores the p99 is still 2.5 times the median, where equal rounds would give 1.3. Timers
in the frontend showed every stage stalling for tens of milliseconds, as 20 busy threads take turns
on 4 cores. One or two writer goroutines, yielding to Go's scheduler or to the kernel's, short time
slices and fewer processors each gave 108 to 237 ms, against 99 to 146 ms without them. A poller of
our own would save the last wake-up and a read, but would have to take every connection away from
Go's, under TLS.

A cheaper form was built later, and taken back ("port: read stock clients' requests from a few pollers"). One epoll loop for each four cores read the requests through
TLS, while the sockets stayed in Go's poller too. These are three alternating runs on 32 cores, with 2,500 stock clients at 1.5 million a second under TLS, in ms.

| | a goroutine for each connection | pollers |
|---|---|---|
| median, members on 10 cores | 18.3, 14.9, 15.2 | 18.9, 18.4, 18.7 |
| p99 | 77 (a busy host), 42, 50 | 51, 48, 47 |
| median, on 6 cores | 28, 27, 25 | 33, 33, 33 |
| p99 | 98, 83, 80 | 79, 85, 74 |
| p99.9 | 146, 155, 178 | 109, 114, 90 |

We had guessed that the saved wake-up and read would shorten each round. The waits only became more even, and the rounds grew longer. It was not profiled. The second
epoll may be the cause, so a loop that owns the sockets, and writes the answers too, is still untried. The target of 22 ms is missed.

## Off peak, and without zones

With 25 stock clients at 15,000 a second, the median was 0.8 to 2.2 ms, against 0.5 to 0.7 that had been measured on PD. These are single runs of 3 s under TLS, on a quiet EPYC VM of 32 cores. PD was not run beside them.

| | median, ms | p99, ms | p99.9, ms |
|---|---|---|---|
| 0.2.0 | 0.88 | 7.7 | 9.8 |
| Before these changes | 0.80 | 1.8 | 6.9 |
| No turnstiles | 1.02 | 2.5 | 3.8 |
| The loop writes the answers while at most 16 requests are out | 0.66 | 1.8 | 8.1 |
| That, and no turnstiles | 0.68 | 1.7 | 5.9 |
| That, and turnstiles without lulls | 0.63 | 1.6 | 2.6 |
| **That, and the read after a request skips the turnstile,** on another VM | 0.57 | 1.4 | 2.0 |

A writer that the loop starts lies in the loop's own run queue, until another thread has woken and stolen it.

| 2,500 stock clients at 1.5 million a second, 4 s each | median, ms | p99, ms | the members' cores |
|---|---|---|---|
| 0.2.0 | 18.7 | 52.7 | 9.3 |
| **With both changes** | 15.5 | 55.8 | 9.8 |
| The same, with two writers at most | 23.4 | 50.4 | 8.8 |

**The target of 30 ms is missed,** and the p99 is no better than it was. On a noisy host the members had used only 7.7 cores behind the turnstile, and 9.3 without. In a profile, writing the answers took 41% of their time,
over two thirds of that in the kernel, and reading the requests 29%. Even rounds would give a p99 of 21 ms at this median, so the tail is what a further attempt should trace.

With three sites 20 ms apart and no `--zone`, no client was ever [brought to its own site](zones.md#three-sites-20-ms-apart). A frontend without a zone is now a site of its own, and a host tries four others at most.
The p99 of 90 clients fell from 82.9 to 42.5 ms, in each of three periods. The cost is that a host which is over 3 ms from every frontend now tries them too, and each move may fail one request.
In the leader's site PD is still faster, since it makes no quorum check.
