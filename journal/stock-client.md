# The stock PD client at peak

**The problem.** TiKV's client sends every request to the one address that `GetMembers` calls the leader, one
batch at a time, over gRPC. So 2,500 gateways are 2,500 closed loops on one process, and the wait is about two
rounds of all of them: the only lever is the cost of a message. The target is a p99 within 15 times the TCP
floor's at 1.5M/s with the servers on 10 cores, and the aim is 6 times.

## Where the time went

First against a bare counter behind grpc-go, with no door. 2,500 real clients, 6 s runs, a Xeon that was shared
but mostly idle, on which the TCP floor's p99 was 3.2 ms. The load's own collections still spoiled the p99 then
(`load.md`), so compare the other columns.

| server | messages/s | CPU a message | p50 |
|---|---|---|---|
| grpc-go with fixed windows | 312,000 and 333,000 | 31 and 25 µs | 11.8, 10.8 ms |
| and `GOGC=800` | 339,000 | 29 µs | 11.0 ms |
| grpc-go, with the client's bandwidth probes held back | 343,000 and 326,000 | 28 and 30 µs | 10.7, 11.5 ms |
| the bypass | 626,000 to 658,000 | 13 to 16 µs | 5.2 to 5.4 ms |

System calls were a third of grpc-go's time. The rest was spread thinly over three goroutines for each
connection, their queues and their pools, and no setting moved it. A codec without allocation could have won 4%,
which was all of `mallocgc`, so I did not build one. My first guess, that the client's pings doubled the packets,
was wrong for this server: it answers at once, so the ping's answer already left with the timestamp.

## The bypass

An HTTP/2 server of our own would have had to serve every other call too, since a client has one connection for
all. `internal/bypass` instead lies under grpc-go, takes one stream's DATA frames out of the connection and writes
the answers in. Headers, rights, statuses, keepalive and all other calls stay with grpc-go. What it has to get
right is flow control, since two senders now share one window.

With three real members, on a quiet 32-core EPYC VM, three runs of 8 s each. The TCP floor's p99 there was
7.1, 7.1 and 5.9 ms, more than twice the Xeon's.

| server | p50, ms | p99, ms | times the floor's median |
|---|---|---|---|
| plain grpc-go (a64cd96 without `pdapi.Listener`) | 35, 32, 34 | 72, 69, 70 | 9.9 |
| the bypass (a64cd96) | 17, 15, 17 | 48, 42, 48 | 6.8 |
| and a handler that allocates nothing (8ad78d5) | 15, 14, 13 | 39, 34, 34 | 4.9 |

Single runs at 82a839e on the same kind of VM, where the floor gave 7.3 ms: 43 ms while being profiled, 41 ms
through one relay, 39 ms through three, and 50 ms with TLS. Relays on the same 10 cores add no capacity. The
servers used 5.9 s of CPU for a million timestamps in every variant, because closed loops take whatever there is.

The handler matters through the collector: among 2,500 connections a cycle took 20 ms, and came every second.
What is left is 56% system calls. Answering from the door's loop, to save a goroutine's wake-up, would put every
write, 41% of the leader's time, on that one loop, to save about 5%. I did not build it.

**What failed.** One run let the clients' bandwidth probes through to grpc-go, to see what holding them is worth.
It had 160,000 to 180,000 errors and a p99 of 110 to 122 ms. grpc-go allows a ping for each DATA frame that *it* has
sent, and, as a test then showed, takes the others for abuse and closes the connection. That would have happened to any client whose pings I
do not recognise, so the bypass now answers the pings that its own frames earn, and a test pings as such a client
does. What holding them is worth is still not measured.

## When the leader goes

The client gives a failed batch back to its caller, and `client-go` then sleeps for 250 to 500 ms. But if it finds
that its stream ended with "not leader" before it sends, it looks for the leader and loses nothing. So a stopping
member hands over, goes on as a door, and ends each stream in the same packet as an answer. It does so at random
times over 400 ms, so that the clients do not all ask at once. A stream that stays quiet is just ended, and a request
that crosses that on the wire still fails: the protocol has no way to close the gap.

After a crash the client tries again on a 500 ms ticker, and loses a whole tick if it is told of the dead leader.
At peak four kills stalled it for 760 to 1,570 ms. `GetMembers` therefore now names a leader only after that
leader has answered the door.

| 50 clients, 20,000/s, four faults each, on a very busy machine | stall | errors |
|---|---|---|
| SIGTERM | 9 to 14 ms | none |
| leader killed | 522 to 538 ms | the batches in flight |
| leader frozen | 3.1 s, or 4.1 to 4.2 s | yes |

The last is the client's 3 s deadline, and a second more if the frozen member is the first that it asks. No
server can shorten that. A relay avoids it, as long as the relay lives: at peak, through two relays, four killed
leaders cost 87 to 123 ms and no error, against a longest wait of about 80 ms with no fault.

At peak, four SIGTERMs at 82a839e moved 10,000 streams with 26 failed requests and stalls of 92 to 259 ms. The time
that a stream is given for its last request has since been doubled to 200 ms. Neither that nor the change to
`GetMembers` has been measured at peak.
