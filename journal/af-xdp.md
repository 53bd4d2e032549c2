# AF_XDP: skipping the kernel's IP and UDP code

**Summary.** Two fifths of a saturated frontend's time went to the kernel's code for sending and receiving datagrams. With `--xdp`, requests and answers
pass through AF_XDP sockets instead, and each answer goes back to the MAC address that its request came from. On veth devices that share halved, and the members answered about 30% more messages,
but no real network card has been tried.

[every-core](every-core.md) has the conditions of the runs, and the other changes of that time.

## The gain

These are single runs over the lab's bridge, which itself costs more than loopback. So AF_XDP there is about as quick as sockets over loopback.

| cores for three members | path | messages a second | p50, ms | p99, ms |
|---|---|---|---|---|
| 10 | UDP sockets | 813,000 | 2.32 | 5.7 |
| 10 | AF_XDP | 1,076,000 | 1.25 | 4.6 |
| 10 | AF_XDP, under the profiler | 1,004,000 | 1.55 | 5.1 |
| 3 | UDP sockets | 141,000 | 15.0 | 46.6 |
| 3 | AF_XDP | 185,000 | 9.2 | 26.4 |

An earlier build on another VM, with four loops each, gave 638,000 and 10.4 ms with sockets, and 758,000 to 927,000 and 6.0 to 8.5 ms in three variants with AF_XDP, of which one had three loops.
There AF_XDP gave 20.2 ms on 3 cores, and 29.6 ms for 10,000 even gateways, where the generator was the limit.

## The options

| question | chosen | the other option | why |
|---|---|---|---|
| Where an answer goes | Back to the request's source MAC address | Mirror routes and neighbours through netlink, and fall back when they change | Weighed on paper. The mirror would allow sending alone, with no BPF program, but it is a second routing table that can be stale. A network whose last hop will not take the answer must do without `--xdp`. |
| Which loop reads a queue | Any that is in use, under a try-lock | One loop for each queue | Weighed on paper. A device's queues need not match the loops, and work stealing comes free. |
| Sockets for each queue | Two, which share their frames | One | From the kernel's behaviour as we know it: polling a socket that can send takes its mutex for sending. Not measured. |
| The program's mode | Generic | The driver's own | One run each on veth: a p99 of 8.5 ms at 758,000 messages a second, against 7.1 ms at 600,000. Many drivers reset the link when a program comes or goes. |
| Copying | Always | Zero copy where the driver can | A veth cannot, so it could not be tested. A hung process would also stop the queue's other packets. |
| What is taken | Only Ask frames | Polls too | Polls have a loop of their own, and stay behind the firewall. |
| The delay in the queue, for the pacer | The program writes the time into the frame | Count the ring's entries | It is the same signal as a socket's timestamp, so the pacer is unchanged. |

A request's UDP checksum cannot be verified, since a virtual device leaves it unfinished. A damaged count could give two gateways the same timestamps, so
`--xdp` is refused without TLS.

## What it costs

- Each of up to 16 queues locks 9 MiB. A member with 16 held 275 MiB, against 131.
- A process takes longer to end, probably because the kernel waits for a grace period of RCU for each socket. Killing the leader three times at 10,000 timestamps a second, on four
  busy cores, stalled gateways for 24, 48 and 43 ms, against 21, 34 and 33 ms with UDP sockets on the same veth devices. At the peak on 32 cores it was 24 ms, once.
- Sending alone was not built, so its gain is not known apart from that of receiving.
- Torture's losses towards a frontend, and its delays away from one, miss the datagrams that take this path.
