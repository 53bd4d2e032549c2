# Sick machines and links, on one machine

**Summary.** The faults that hurt Meridian most leave a machine running, and the lab could only
kill, freeze or cut off a process. Each process now gets a network namespace, in which a BPF filter
loses packets, and a small forwarder delays, caps, duplicates or reorders them on the impaired links
alone. This needs no hook in the binary and no netem, so [a3ea655 could be
measured](runs/impaired-networks.md) under the same faults, at the peak load.

## The problem

Issue 14 measured nine faults on 63 machines, by hand. The lab's own network faults were a hook in
`machine.Machine`, which holds up TCP connections that a server dials and makes it ignore a peer's
datagrams. It cannot touch a gateway, delay anything, or lose a single packet, and TCP never
notices it, so retransmission timeouts never fire.

## The options

| means | verdict |
|---|---|
| netem | Not tried: many kernels lack it, and ours does. |
| More hooks in `machine.Machine` | Not built. The fast lane uses raw system calls, so the hook would sit on the hot path, and an old binary would not have it. |
| All packets through a forwarder | Not built. At peak, 1.8 million packets a second would need it, with or without a fault. |
| Namespaces, joined by a bridge | Built first, in "lab: impair real packets between local processes, and measure sick machines". |
| Namespaces, joined by macvlan | Chosen. |

A healthy link stays in the kernel. An impaired one is handled in one of two ways:

- **Loss, cuts and blocked UDP** are a classic BPF program on the receiver's ingress. They must work
  at the full packet rate, because a cluster that loses 1% of its packets sends nearly as many as
  before. A user other than root may attach classic BPF, but not eBPF.
- **Delay, caps, duplicates and reordering** need a queue. A host route sends that link's packets to
  the sender's TUN device. One thread for each host keeps them in a heap, and writes each to the
  receiver's TUN device when it is due. These faults lower the packet rate by themselves.

To make a process short of CPU, the lab freezes it for 16 ms in every 20. That is how a CPU quota
acts, and it needs no control group.

### What the lab itself costs

These figures are from a3ea655 with 2,500 gateways at 1.5 million timestamps a
second. Three members and four relays shared 10 of 32 quiet cores, which saturates those cores.

| | loopback | bridge | macvlan |
|---|---|---|---|
| p99 with no fault | 6.6 and 7.7 ms | 9.0 to 11.1 ms | 8.4 to 11.1 ms |
| packets between three zones that were over 1 ms late | | 17% | 4 to 5% |
| packets of one slow relay that were over 1 ms late | | 14% | 14 to 15% |

A third run on loopback, on a disturbed host, had a p99 of 26 ms. We blamed the bridge for the gap
to loopback, and macvlan hardly narrowed it, so that guess was wrong. The runs with impaired links
also report 100 ranges and look up routes, and we have not separated these costs. Compare a fault
only with the quiet p99 of its own run. The macvlan column also leaves a fifth of the load's cores
to the forwarders, which is the likelier cause of its better timing. One forwarder thread still
cannot deliver packets on time for a relay that carries a quarter of the peak, and the report shows
that as LAB LATE.

## P8 in torture

Torture records which links a sickness cuts, and counts one-way and flapping links as cut. From that
it finds the members that belong to a majority in which all reach each other, and the relays that
reach one of them. Each of those must give timestamps and routes, and so must the clients that can
reach one: old and new gateways and routers, and PD's client. The check allows a minute, so it finds
lasting outages, and leaves speed to the benchmark. A mutant that never gives up on UDP fails it.

## What we got wrong

- With two relays, cutting the leader off from relays and gateways cost a3ea655 no timestamp, and we
  doubted the fault. Its gateways keep a follower as a spare unless four relays are up. The outage
  of the issue needs `--relays 4`.
- A wait is counted when it ends. An outage that lasts as long as its fault would therefore show no
  wait during it, so the answers that drain afterwards are charged to the fault.

## Limits

Routes are looked up by the benchmark's own `client.Router`, even when `--binary` names another
build. A user other than root needs unprivileged user namespaces and access to `/dev/net/tun`; our
machine denies the latter, so that path has run only as far as opening the device.
