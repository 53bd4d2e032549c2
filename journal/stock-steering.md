# Steering stock clients

**Summary.** Every stock PD client sent everything to the leader, so relays did nothing for it, and
a frozen leader cost it 4 to 6 s. `GetMembers` now names a relay or a follower as the leader, and a
frontend moves its clients away when it is slow, cannot reach the leader, or is stopping. With
relays, a killed or frozen leader now stalls such a client for 72 to 146 ms at the peak load, with
no error.

The hard part was to move clients without errors, since the client fails its request in flight
whenever it switches in the background.

## Keeping a client where it is

These follow from reading the client, and only the last was built.

| option | what is wrong with it |
|---|---|
| Choose afresh in each answer. | The client asks again after each switch, so it never settles. |
| Hash the client's address. | Each of its connections has another port, and many clients share a host. Every change of the roster cancels requests. |
| Start everyone at the leader, and move them later. | Each move risks an error ([26 in 10,000](stock-client.md) at peak), so every start would. |
| List the frontend under a second URL that sorts first, as relays did. | That is a second connection, so the frontend cannot tell a client that it has moved from one that asks once a minute. |
| Make the leader's own URL sort first, by writing its scheme in capitals. | Chosen. `GetMembers` and timestamps then share one connection, and the frontend names itself as the leader while that connection has a timestamp stream. |

Other clients may not read `HTTP://`, and tools want the true leader. So only the Go client's search
is steered, which is known by its user agent, its missing header and its deadline of 1 s. If a
future client changes those, it is sent to the leader, as before.

## Choosing

A frontend is asked directly before it is named, which shows that its announced address answers and
that it has a leader now. It reports the best and worst of four quorum checks, each followed by a
turn in the network poller's queue. That one figure rises with overload, a slow link and a lack of
processor time alike. Clients move only when one frontend's best is over twice another's worst. At
first any four checks counted, so one stall could fill them all. They are now 200 ms apart.

A member reuses these figures for 100 ms, so a fleet that started at once put 438 of 900 clients on
one member. A member now also counts the clients that it has just sent, and the most in two runs was
318.

The client does not dial an address again for up to 3.6 s after a failure, so a restarted process
gets no old clients for 4 s.

**What failed.** A test cut a relay off just after its start, and its client never left. The relay
could serve before it had a roster, so it had listed no member, and the client replaces its list
with each answer. A relay without a roster now lists the members that it was started with. That hole
was there before steering.

**What remains.** A client that is starting calls the address that it was given 100 times, and does
not ask again. So it is [given a member that it has greeted](bugs/stock-start-beside-cut-leader.md). If it is sent to a relay that it cannot reach, it fails.
Frontends do not see the gateways' side of their links, so a slow one there moves nobody.

## At peak, on one machine

2,500 stock clients, 1.5 million timestamps a second, all members on the same 10 cores of a quiet
EPYC VM, three alternate runs. No run had an error or a wrong answer.

| server | p50, ms | p99, ms | typical p99 of a short window, ms | longest wait, ms | CPU for a million timestamps, s |
|---|---|---|---|---|---|
| a3ea655 | 19, 22, 17 | 38, 57, 39 | 37, 42, 32 | 118, 114, 86 | 5.8, 5.2, 5.8 |
| `--no-steering` | 20, 24, 18 | 46, 234, 62 | 36, 98, 33 | 93, 392, 127 | 5.6, 5.1, 5.8 |
| steering | 17, 19, 18 | 60, 67, 60 | 46, 53, 49 | 216, 237, 196 | 6.3, 6.2, 6.3 |

Steering adds no capacity where the members share their cores, and it made the p99 worse than
a3ea655's. [That has since been mended](stock-shortcut.md).

## The loss of the leader, with two relays

Clients knew only the members. A stall is the longest wait of any request, and the last column is
the same for the second or so in which the victim came back. No fault of the leader gave an error.

| build and load | faults | shortest stall, ms | longest stall, ms | longest stall as the victim returns, ms |
|---|---|---|---|---|
| afd36fe at peak, killed | 5 | 72 | 103 | 103 |
| the same, frozen | 5 | 85 | 95 | 93 |
| cf4db6c at peak, from 8 s after both relays restarted, killed | 3 | 112 | 146 | 101 |
| the same, frozen | 3 | 93 | 121 | 105 |
| 500 gateways at 300,000 a second, killed or frozen | 6 | 34 | 42 | 44 |

At peak, one machine has waits of 75 to 125 ms with no fault at all, so it cannot show 100 ms.

At first the first fault of each run stalled for 0.7 or 4.7 s. A relay took 500 ms to be listed, and
the clients that came meanwhile stayed at the leader until the relay was 4 s old. A relay is now
listed at once, and one that is as old as the member gets its clients without that wait.

## Errors in a move

40 clients in one process with many cores, with up to 2,000 requests a second each, were moved by
stopping their relay. Of 144 moves, 13 ended with "context canceled", which had also failed a drill
once. The client takes a new list of URLs before it takes the new leader. In between it opens a
stream to the old one again, which it then cancels. The first answer now changes only the leader,
and none of 136 moves had that error.

16 of those 136 still failed a batch with "not leader". The client hands out the last answer before
it reads the end of the stream, and may send in between. We found no way for a server to prevent
that. The benchmark's gateways have one processor, which mostly hides it.

## One caller

One caller in a closed loop for 1 s, three members, on a quiet 32-core EPYC VM, three runs. Our own
client shows what the two round trips cost without gRPC.

| server | stock client's p50, µs | its p99, µs | our client's p50, µs |
|---|---|---|---|
| a3ea655 | 525, 492, 501 | 984, 882, 961 | 183, 176, 169 |
| with steering, at a follower | 590, 485, 504 | 1,036, 877, 855 | 216, 193, 189 |
| and the stream's goroutine spins for its answer | 464, 438, 429 | 1,257, 1,153, 1,179 | 203, 189, 192 |

Besides the quorum check, we add two wake-ups of a thread: the frontend's loop, and then the
stream's goroutine. Spinning removes the second, gains 10 to 20% at the median, and loses 20 to 40%
at the p99, so it was not kept. Writing the answer from the loop removes it too, but a client
that stops reading must not block the loop. [That was built later](stock-shortcut.md#the-result).

## The first clients stay with the leader

At first every client went to a follower if there was no relay. An existing drill then failed,
because the death of a follower, which had cost stock clients nothing, now gave them errors. The
leader now keeps the first 64 clients. Beyond that, spreading the load still has this price.

No design removes it, since the client fails its batch when its connection breaks. In return, the
leader's death fails a third of the clients and not all of them. We cannot wait for the load before
spreading, because clients connect first, and moving them later has errors of its own.

The drill failed once more after that, on a quiet machine. Right after a cluster's start, that build
had its first client at a follower once in 25 tries, and the present one never in 25. Two causes
were found by reading, and we cannot tell which it was. The roster names a new leader only after
250 ms, and one slow check was enough to make a new leader count as slow. Both are removed.

## The restarted relay

The wait of 4 s for a restarted process had two holes, which
[getting-through-ci.md](getting-through-ci.md#the-stock-client-and-the-restarted-relay) describes.
