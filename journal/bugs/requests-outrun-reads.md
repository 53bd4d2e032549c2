# requests-outrun-reads: a process of many clients that had fallen behind kept itself behind

**Status:** fixed.

**How it showed.** On a host that withheld 5 of 32 cores, [a flood had not ended after 22 s](../runs/peak-with-tickets.md). We reproduced that with real-time threads that take 15% of each core, in pieces of about 3 ms.
The slowest answers then lay unread in one worker's sockets for 0.2 to 1.4 s, while the members had room.

**Cause.** A request that found its client's timer overdue sent what was due itself, retries included, and without looking for an answer. So sending had no limit, while reading waited for the event loop's turn.
Every unread answer drew retries, and each of those another answer to read. The loop itself fired as many timers as it read sockets, so a backlog never shrank.

**Fix.** A client that shares its loop leaves what is overdue to the loop, which reads before it retries. The loop reads queued answers before it fires timers. The backlog is then in batches that have
not left, which gather more requests the later they are. A client that has a loop to itself is unchanged.

| 4,000 gateways, a flood of 2.4 million a second, 15% of each core withheld | p99, ms | mean time unread, of the slowest 1% |
|---|---|---|
| Before | 212 | 240 |
| [The linger from load](../linger-from-load.md), and the loop reads first | 1,335 | 1,393 |
| **Those, and requests leave overdue batches to the loop** | 77 | 7 |

Each row is one flood of 3 s, on 12 cores of a busy machine.

**Tests.** `TestRequestsSendNoRetriesPastALoopThatIsBehind` and `TestAnswersThatQueueComeBeforeTimers`.
