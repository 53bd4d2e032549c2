# A call in a real gateway

**Summary.** In a gateway that is 80% busy, an answer waited for Go's scheduler far longer than for the cluster, and in an idle one a call cost about 140 µs.
Now other callers and the retry's timer read an answer that is overdue, and a lone call's retry is timed by the kernel. The busy p99 fell from 24 ms to 12 ms,
where the target is 10, and an idle call costs about 40 µs less.

## The problem, and how we knew

Go polls the network only when a processor has nothing to run, or else every 10 ms. The goroutine that reads our socket then joins the back of a queue. Meanwhile
the batch looks late, so it is hedged, and its delay is reported to the frontend's pacer as a queue in the network.

In an idle process the cost is in waking threads. With the retry's timer left out, a call made 2.2 fewer thread sleeps of its 4.5, and took 55 µs less. Setting a
Go timer wakes the poller to shorten its sleep, and that sleep then ends although the timer was stopped.

## The options

All were built. One process on 4 cores of a quiet EPYC VM made 600 blocking calls a second to an idle cluster, without TLS. Each request came as a datagram and got a goroutine,
which by itself takes about 100 µs and 4.1 sleeps (on another VM). At 80% busy, a request first computes for a random 5.3 ms on average.
The six builds ran side by side, six times, for 2 s idle and 6 s busy. **In four of the runs the VM's host was starved,** so the table has only two.
In those four the busy p99 was 22 to 118 ms, and reading overdue answers made it worse more often than better.

| option | idle: µs for a request | idle: sleeps | busy: p50, ms | busy: p99, ms |
|---|---|---|---|---|
| Before. | 255, 223 | 8.5, 8.4 | 1.75, 0.78 | 24.4, 23.3 |
| A. Callers and the timer read an overdue answer. | 234, 228 | 8.2, 8.2 | 0.70, 0.67 | 10.6, 9.4 |
| B. A timerfd times a lone call's retry. | 194, 188 | 7.2, 7.0 | 1.05, 1.37 | 29.9, 36.6 |
| C. A lone caller waits in `ppoll` for up to 1 ms, on a second socket, and keeps its Go processor. | 200, 195 | 6.4, 6.3 | 0.29, 0.27 | 23.8, 29.4 |
| **A and B. Chosen.** | 200, 205 | 7.0, 7.2 | 0.90, 0.96 | 11.9, 11.9 |
| A and C. | 203, 177 | 6.2, 6.3 | 0.25, 0.24 | 9.6, 14.4 |

We had expected C to mend the p99. It does not: a caller that finds another waiting still parks. It has the best median, but only where a round trip is
under 250 µs, so never between zones. On 2 cores at 20,000 calls a second it raised the p99 from 1.5 to 2.0 ms to 2.0 to 3.2 ms (four runs each, on a busy VM).
It is in the commit "client: let a lone caller wait for its own answer in the kernel".

B costs a busy gateway about 2 ms at the p99, probably because a timerfd waits for the poller too. We tried going back to the Go timer for 100 ms after a caller had found an overdue answer,
and also setting that timer for when the answer is due. Four runs each on a busy VM showed no gain, and neither was kept.

At 30,000 calls a second no option differed. Nor did any with every core always busy, where the median is about 20 ms: a caller that parks waits for a time slice.

## Many clients in one process

The lab's generator has about 500 clients on each thread. Its profile was 65% Go, nearly all of it in functions that do little but touch a client's memory. With its heap on
huge pages it is 56% kernel, and no function of the client has over 1.4%. A send now uses the descriptor directly, which skips three objects, and whose gain we did not measure.

## What is open

- A call still costs an idle gateway three thread sleeps. Two come from Go waking a second thread when the reader wakes the caller.
- Only Linux has any of this.
