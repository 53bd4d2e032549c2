# The stock PD client at the peak load

**Summary.** TiKV's stock client sends every request over gRPC to one process, so at the peak load
its wait depends only on what a message costs that process. We take the frames of its timestamp
stream out of the connection before grpc-go sees them, and answer them directly. That halved the CPU
for a message, and took the p99 wait from about 70 ms to between 34 and 39 ms, which is 4.9 times
that of a bare counter.

> **Extended since.** Stock clients are now [spread over followers and relays](stock-steering.md),
> and their requests are [served without a goroutine each](stock-shortcut.md).

The client sends one batch at a time, to the one address that `GetMembers` calls the leader. So
2,500 gateways are 2,500 closed loops on one process, and a request waits for about two rounds of
all of them. The target is a p99 within 15 times that of the TCP floor, a bare counter with no
consensus, at 1.5 million timestamps a second with the servers on 10 cores. The aim is 6 times.

## Where the time went

We first measured a bare counter behind grpc-go, with no frontend. There were 2,500 real clients, in
runs of 6 s, on a Xeon that was shared but mostly idle. The TCP floor's p99 there was 3.2 ms. At
that time the [load generator's own garbage collections](load.md) still spoiled the p99, so the
table has other figures.

| server | messages a second | CPU for a message | median wait |
|---|---|---|---|
| grpc-go with fixed flow-control windows | 312,000 and 333,000 | 31 and 25 µs | 11.8 and 10.8 ms |
| the same with `GOGC=800` | 339,000 | 29 µs | 11.0 ms |
| grpc-go, with the client's bandwidth probes (HTTP/2 pings) held back | 343,000 and 326,000 | 28 and 30 µs | 10.7 and 11.5 ms |
| the bypass | 626,000 to 658,000 | 13 to 16 µs | 5.2 to 5.4 ms |

System calls were a third of grpc-go's time. The rest was spread thinly over its three goroutines
for each connection, their queues and their pools, and no setting changed it. A codec that allocates
nothing could have won 4%, which was all the time in `mallocgc`, so I did not build one.

**A wrong guess.** I first thought that the client's pings doubled the number of packets. That was
wrong for this server. It answers at once, so the answer to the ping already left in the same packet
as the timestamp.

## The bypass

A client has one connection for all its calls, so an HTTP/2 server of our own would have had to
serve every other call too. Instead `internal/api/bypass` sits between the socket and grpc-go. It
takes one stream's DATA frames out of the connection, and writes the answers in. Headers, rights,
statuses, keepalive and all other calls stay with grpc-go. The hard part is flow control, since two
senders now share one window.

These are three runs of 8 s each, with three real members on a quiet 32-core EPYC VM. The TCP
floor's p99 there was 7.1, 7.1 and 5.9 ms, which is more than twice the Xeon's.

| server | median wait, ms | p99 wait, ms | p99 over the median of the floor's p99s |
|---|---|---|---|
| plain grpc-go (a64cd96 without `pdapi.Listener`) | 35, 32, 34 | 72, 69, 70 | 9.9 |
| the bypass (a64cd96) | 17, 15, 17 | 48, 42, 48 | 6.8 |
| the bypass, with a handler that allocates nothing (8ad78d5) | 15, 14, 13 | 39, 34, 34 | 4.9 |

We made single runs at 82a839e on the same kind of VM, where the floor's p99 was 7.3 ms. Ours was
43 ms while being profiled, 41 ms through one relay, 39 ms through three, and 50 ms with TLS. Relays
on the same 10 cores add no capacity. The servers used 5.9 s of CPU for a million timestamps in
every variant, because clients in a closed loop use up whatever capacity there is.

The handler's allocations matter because of the garbage collector. With 2,500 connections a
collection took 20 ms, and there was one every second.

Of the time that is left, 56% is system calls. Answering from the frontend's event loop would save
the wake-up of a goroutine, about 5%. But it would put every write, which is 41% of the leader's
time, on that one loop. I did not build it.

**What failed.** In one run we let the clients' bandwidth probes through to grpc-go, to see what
holding them back is worth. That run had 160,000 to 180,000 errors, and a p99 of 110 to 122 ms.
grpc-go allows one ping for each DATA frame that *it* has sent, and does not know of the bypass's
frames. As a test then showed, it takes the other pings for abuse, and closes the connection. That
would have happened to any client whose pings I do not recognise as probes. So the bypass now
answers the pings that its own frames entitle the client to, and a test pings as such a client does.
What holding the probes back is worth has still not been measured.

## When the leader goes

The client returns a failed batch to its caller, and `client-go` then sleeps for 250 to 500 ms. But
if the client finds, before it sends, that its stream has ended with "not leader", it looks for the
leader and loses nothing.

So a member that is stopping first hands its leadership over, and goes on serving as a frontend. It
then ends each stream in the same packet as an answer. It does that at random times over 400 ms, so
that the clients do not all look for the leader at once. A stream that stays quiet is just ended,
and a request that crosses that ending on the wire still fails. The protocol has no way to close
that gap.

After a crash, the client tries again on a ticker of 500 ms, and loses a whole tick if it is told
the dead leader's address. At the peak load, four kills stalled it for 760 to 1,570 ms. `GetMembers`
therefore now names a leader only after that leader has answered the frontend.

The table is from 50 clients at 20,000 timestamps a second, with four faults of each kind, on a very
busy machine.

| fault | stall | errors |
|---|---|---|
| The leader is stopped (SIGTERM). | 9 to 14 ms | none |
| The leader is killed. | 522 to 538 ms | the batches in flight |
| The leader is frozen. | 3.1 s, or 4.1 to 4.2 s | yes |

The last stall is the client's own deadline of 3 s, and a second more if the frozen member is the
first that it then asks. No server can shorten that. A relay avoids it, for as long as the relay
lives. At the peak load through two relays, four killed leaders cost 87 to 123 ms and no error,
where the longest wait with no fault was about 80 ms.

At the peak load, four SIGTERMs at 82a839e moved 10,000 streams, with 26 failed requests and stalls
of 92 to 259 ms. The time that a stream is given for its last request has since been doubled, to
200 ms. When this was written, neither that nor the change to `GetMembers` had been measured at the
peak load.
