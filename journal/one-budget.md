# One budget for a process

**The problem.** Every limit on memory was for a connection or an identity, and none followed the process's own. Forty honest gateways got
storage nodes of 2 GiB killed ([large-writes-fill-node-memory](bugs/large-writes-fill-node-memory.md)). The limit on connections ignored
what else the process had open ([full-port-ends-storage-node](bugs/full-port-ends-storage-node.md)).

**The choice.** The port sums what its untrusted callers hold, against a sixth of the process's memory for requests, and a quarter for
answers. Large requests wait before they are read, and large answers before they are built. From three quarters on, new calls are refused.
At the limit, the identity that holds the most loses a connection. Callers get the descriptors that the disk and the dialled peers leave.

The fractions are chosen, not measured. Options without a result were only argued.

## Large requests

| option | why not, or why |
|---|---|
| Only close connections at the limit | HTTP/2 interleaves messages, so none has arrived when the connection closes, and all are sent again. It stays as the last resort. |
| Refuse when the headers arrive | The length is not known yet, so small commits would be refused with the values. A released gateway answers any refusal by sending the value to the next replica. |
| Stop reading the connection | The admitted messages on it could not finish. |
| Hold back a stream's `WINDOW_UPDATE` in the meter | It means rewriting frames that grpc-go has written. |
| Wait in a `stats.Handler` | Its `Begin` comes before the read, but has no way to name or end the stream. It also costs every call some allocations. |
| **Wrap each method's handler** | The handler runs before the read, and the meter knows the length. The stream's window holds the sender back, and gateways of 0.3.0 already allow a large call minutes. |

The generator of `kvproto` does not export a service's description, so `kvapi` names it with `go:linkname`. The other way was a list of
about forty methods, kept by hand.

A waiting request holds a window of 1 MiB. Checking the memory in use when it arrives does not bound that: thousands pass the check while
each has sent 16 KiB. So places to wait in are counted.

Two first versions failed under 100 gateways with 16 Puts of 900 kB each, at three nodes of 1 GiB on five shared cores (one run each):

| version | result |
|---|---|
| Only requests over 1 MiB wait | Two nodes were killed. A write in service has three or four copies, so 128 MiB of charges were up to 900 MB of heap. |
| Requests over 16 KiB wait too, and the surplus is refused at once | The heap stayed near 320 MB, but the load had not ended after 100 s. Gateways repeat a refusal within 128 ms, with its whole value. |
| **The surplus is dropped as it arrives, and refused at a bounded rate** | The same heap. 772 of 1,600 Puts landed, and the rest failed at their deadline. |

## Answers to HTTP

The first idea was for a follower to read a forwarded answer whole, so that the port charges it. But PD's list of regions is streamed, and
can have millions. Instead an identity has 8 reads under way at a member, read or not, and a follower passes on 32 at once.

## Descriptors

| option | why not, or why |
|---|---|
| A larger fixed reserve | Peers number from 2 to thousands. |
| Count `/proc/self/fd` now and then | A node that restarts dials all its peers between two counts. |
| Keep sockets below some descriptor number | A dialled socket above it stays there, so the reserve wears away. |
| **Count in `Dialer`, and close a caller first** | It is exact at the moment that matters. |

## What it costs

- Gateways that freeze amid large messages hold up the others' for about 10 s. At first they kept their shares for 80 s, which
  [failed other gateways' calls](bugs/dead-gateways-block-large-writes.md).
- A process of under 2.4 GiB allows an identity less than the 256 and 384 MiB of before.
- Under 2,048 files, a port has fewer places than before, and under any limit it loses one for each dialled peer beyond the slack.

## What is still outside

A node of 1 GiB still peaks at 750 to 960 MB under these loads, since the collector lets garbage reach nine tenths of its memory.
Members and admins are not counted. Nor are socket and TLS buffers, beyond a connection's price. The agent has no port.
