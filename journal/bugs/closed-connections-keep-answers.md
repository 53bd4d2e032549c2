# closed-connections-keep-answers: a member kept the unread answers of closed connections

**Status:** fixed.

**Found by** an independent check of the limits on memory, by a model.

**How it showed.** `TestLargeRouteQueriesDoNotFillAMember` failed twice in CI, and otherwise grew a member by 1,170 to 1,957 MB of
the allowed 2,000. A gateway that left 242 MiB unread on one connection after another grew a member by 1,400 MB.

**Cause.** The work gate queued its callers' contexts, and through those all the buffers of their connections, whose charges ended
when they closed. Three more things were held beyond their charge. A request was charged at its length, though it took up to nine
times that once decoded. An answer waited in a pooled buffer of up to twice its length, often beside its structs. And an answer
that was partly read was charged only for the rest.

**Fix.** The gate queues only the context's `Done` channel, and clears the jobs that it has started. A request is charged for its
decoded structs. An answer is encoded into a buffer of its own length before it waits, and a scan's before its slot is given back.
It stays charged until its last byte has left.

A trial with only the first of these still grew by over 1,000 MB in the test. With all, five runs with `GOMAXPROCS=32` on four
cores, four of them crowded, grew by 816 to 863 MB. That is 256 MiB each of requests and answers, the answers being built, and
garbage. With one connection after another, the growth stayed at 570 MB.

**Cost.** Requests with very short keys reach the limits sooner. Two shortfalls remain at a storage node's batch streams: once the
next batch is awaited, a running request is charged only for structs beyond eight times its length, and a reply that waits for its
turn is charged at its length.

**Tests.** `TestTheQueueKeepsNothingOfACallerThatHasLeft` in `internal/workgate`.
`TestAnOrdinaryRequestIsChargedAtItsDecodedSize`, `TestAnAnswerTakesNoMoreThanItsLength` and
`TestAnAnswerIsChargedUntilItsLastByteHasLeft` in `internal/port`. The test that failed is unchanged.

## It came back

An independent check of 917675b2, by a model, saw the same scene grow a member by up to 1.7 GB, in 3 runs of 5.

**Cause.** No answer was kept this time. A member had been allowed twice as much garbage as a collection has to scan, for the sake of fleets of
connections. Answers that are being built are scanned too: the collector's trace showed 590 MB live, and a goal of 1,518 MB. The first guess, that the
backstop on `GOGC` ratchets up, was wrong.

**Fix.** That factor raises the garbage to 320 MiB at most, which is what 10,000 connections get. With `GOMAXPROCS=32` on five cores, the old build
passed 1,280 MB in both runs, and the new one grew by 941, 1,020 and 1,050 MB. With 2 or 5, both stayed under 540 MB.

**Cost.** A member that has over 160 MiB to scan collects up to twice as often.

**Test.** `TestAFloodGetsNoMoreGarbageThanItTakesToScan`.
