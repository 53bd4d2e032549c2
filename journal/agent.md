# The agent: the Go client's failover in any language

Only Go gateways got through a frozen leader in tens of milliseconds, and nobody will port a client of 11,000 lines.
`meridian agent` wraps that client, and speaks the fast lane's frames on a Unix socket to small clients in Java, Python and Rust.
At 500 calls a second their stall is the Go client's, about 15 ms, but the agent adds about 0.25 ms, and not the 0.15 that was asked.

## The problem

A trial of 0.2.0 as an adopter gave these figures, in ms:

| gateway | stall at a frozen leader | p99 at 1% loss |
|---|---|---|
| The Go client | 14 to 21 | 4 |
| gRPC's `Tso` from another language | 3,000 to 4,200 | 230 to 380 |
| The Python example | 530 | 320 to 350 |
| Python through a prototype sidecar of 52 lines | 14 to 26 | 4 |

## Choices

Only those with figures were built.

| question | chosen | rejected, and why |
|---|---|---|
| The protocol | The fast lane's Hello, Ask, Check, Lookup and Cancel. The only new kind is Stale. | The prototype's bare count has no errors, routes or cluster ID. gRPC is in no standard library. |
| Stale routes | The caller names the route that failed, and the agent asks again only if it still has that one. | A plain refresh would send the leader one lookup for each thread that meets a split. |
| Holds | A client sends its oldest whenever that changes, with one Check open. | An ID for each hold needs state in the agent. A periodic Check needs a timer in each client. |
| Time limits | None in the agent. A client cancels a lookup whose caller has left. | A limit in the agent would be one more duration, and every client would need a retry. |
| Batching in clients | Up to 32 Asks are open, and further calls share the next. | With one open, a call would wait for another's round trip, in the client and again in the agent. |
| Writes in clients | They never block: the window fits into the socket's buffer, and a full socket ends the connection. | A writer's thread costs a third wakeup. In Java, an interrupt would close a blocking channel for all threads. |
| Two agents on one path | A lock file, and the second is refused. | Testing the socket alone lets two that start together remove each other's. |
| Fairness | Two token buckets for each process, by `SO_PEERCRED`. | The cluster rations a certificate, so one caller's large Asks would make all others wait there. One bucket for all would do the same here. |
| PD's lookups | The Router's `Refresh`. So there is no lookup by ID. | Forwarding gRPC to members would have every call, but none of the Router's failover, and would need a list of what may pass. |
| PD's unwrapped Go client | Always refused, as is `GetStore` from Go, which client-go needs. | Following `admit_unwrapped_pd` needs a second path to the members, for programs that can use the Go client. |
| The Python example | It stays, since it is the only second implementation of the fast lane under TLS, and reads the test vectors. | |

## Measurements

All are from 12 cores of a 32-core EPYC VM whose other work kept its load average between 110 and 290, so every tail is noisy.
Three members ran under TLS. A wait is timed from the call. Each figure is the median of three rounds, in ms.

```sh
go test -tags clients -run '^$' -bench 'Clients|Agent' -benchtime 3x ./internal/lab/checks/agenttest
```

### The clients

The four ran side by side, each but Go with an agent of its own. *Small* is 4 threads and 500 calls a second, and *large* 64 threads
and 10,000. A cell has two runs. The second is of the final code, and the machine was busier during its last five rows.
The target was 1.5 times Go's figure.

| figure | load | Go | Java | Rust | Python |
|---|---|---|---|---|---|
| median | small | 0.37, 0.41 | 0.66, 0.76 | 0.66, 0.70 | 0.87, 1.1 |
| median | large | 0.52, 0.61 | 0.93, 1.1 | 0.90, 1.1 | 16, 11 |
| p99 | small | 2.2, 2.4 | 4.1, 4.4 | 4.0, 4.0 | 5.0, 5.0 |
| p99 | large | 1.9, 3.4 | 3.3, 5.7 | 3.9, 5.3 | 32, 22 |
| p99 at 1% loss | small | 2.6, 2.6 | 3.0, 2.7 | 2.9, 3.7 | 3.4, 3.4 |
| p99 at 1% loss | large | 5.3, 4.1 | 6.8, 5.9 | 8.2, 6.6 | 38, 22 |
| stall, killed leader | small | 15, 14 | 14, 15 | 15, 15 | 15, 15 |
| stall, killed leader | large | 15, 16 | 20, 17 | 21, 22 | 64, 36 |
| stall, frozen leader | small | 15, 16 | 15, 15 | 15, 16 | 16, 19 |
| stall, frozen leader | large | 15, 18 | 16, 32 | 16, 21 | 50, 51 |
| stall, agent killed and started | small | | 69, 110 | 65, 105 | 70, 98 |
| stall, agent killed and started | large | | 68, 88 | 66, 90 | 75, 93 |

- **Met:** the stalls and the p99 under loss at the small load, in every language. At the large load Java and Rust are at 1.1 to 1.7 times.
- **Missed:** the p99 without a fault, at 1.5 to 2.3 times. A call has two more wakeups, and on this machine each can wait for a core.
- **Missed:** Python with 64 threads, which is saturated at about 5,000 calls a second. With asyncio, 128 tasks got 18,600 on two cores.
- **Restarts** took under 100 ms in the first run, which had `--state-dir`. The second had none, and its worst round took 139 ms.

### What the agent adds

One caller made 500 calls a second. *Echo* is a round trip to `cat` on a Unix socket, which no other process can beat.

| run | Go alone | added by the agent | with `GOMAXPROCS=1` | echo |
|---|---|---|---|---|
| 1 | 0.36 | 0.30 | | |
| 2 | 0.36 | 0.24 | 0.20 | |
| 3, the calmest | 0.29 | | 0.10 | 0.09 |
| 4, of seven rounds | 0.44 | 0.29 | 0.24 | 0.11 |

**The target of 0.15 ms was missed here,** where the two wakeups alone take 0.1. Two changes were tried, and not kept:

- `GOMAXPROCS=1` gains 0.04 to 0.06 ms, since handing a goroutine over then wakes no second thread. But beside a flood of lookups the p99 was
  10.6 ms and not 4.3, and the route feed would share that one core too.
- Calling the Go client on the connection's own goroutine gains 0.03 ms. A connection could then have only one request open.

### On an idle machine

These are the lowest and highest of three runs of one round each, at 2acfc622, on an EPYC VM of 32 cores that ran nothing else.

| figure | load | Go | Java | Rust | Python |
|---|---|---|---|---|---|
| median | small | 0.30 to 0.35 | 0.56 to 0.61 | 0.55 to 0.61 | 0.75 to 0.89 |
| median | large | 0.60 to 0.61 | 0.91 to 0.96 | 0.88 to 0.96 | 9.3 to 9.5 |
| p99 | small | 0.69 to 0.77 | 1.06 to 1.20 | 1.07 to 1.24 | 1.40 to 1.58 |
| p99 | large | 1.09 to 1.15 | 1.93 to 2.19 | 1.81 to 2.00 | 21 |
| stall, agent killed and started | both | | 64 to 72 | 63 to 71 | 65 to 91 |

We had guessed that the crowded machine made the agent miss its targets. **It misses them on an idle one too.** Rust's median is 0.21 to 0.26 ms above Go's, where the echo takes
0.08 to 0.11, and the p99 is 1.5 to 2 times Go's. An idle virtual core is slow to wake. To meet 0.15 ms, one thread would have to read the callers and the cluster, and write the answers,
with no goroutine between them. That was not built.

### Floods, rate and memory

Another process sent one frame without pause, on 8 connections.

| flood | median | p99 |
|---|---|---|
| none | 0.62 | 1.7 |
| Asks for one | 0.61 | 3.0 |
| the same, and it never reads | 0.58 | 1.9 |
| Asks for 262,143 | 0.66 | 2.3 |
| Lookups | 0.79 | 4.3 |
| Checks | 0.73 | 3.6 |

With `GOMAXPROCS=1`, and an Ask for each timestamp, the agent served 970,000 to 1,000,000 a second on 0.7 cores if 16 or 64 Asks came in one write.
That is one process's allowance. With a write for each Ask, from 64 connections, it served 290,000.

Its private memory was 11 MiB, 13 at that rate, and 23 beside the callers that never read. **Its resident size is 39 MiB, over the target of 30,** because 28 MiB
of the program's file are mapped too. Those pages are shared and can be dropped. `meridian timestamp` has 32 MiB, so only a program of its own would do better.

## What failed

- **Python's first design wrote under the session's lock.** A write gives up the interpreter, so all threads queued behind it: the median at the large load was 19 to 28 ms.
  We guessed that a smaller window would help, by batching more. Windows of 2 and 4 changed nothing beyond the noise. One thread writing for all gave 12 to 14 ms.
- That lock also [deadlocked with finalizers](bugs/python-finalizer-deadlock.md). Callers then queued their changes for whoever had it, until [one thread came to own the session](one-owner.md).
- An agent whose certificate was revoked kept its callers waiting, and logged nothing. It now logs each outage. The Go client had kept that
  reason only until `Dial` returned, and now has it in `Stats().TurnedAway`.
- A scan of PD's from the empty key never ended, since an empty *start* was compared as an empty *end*. Its first test found that.

## What is left

- Callers in other PID namespaces cannot be told apart, so each of their connections has an allowance, as does each on PD's port.
- Memory is bounded for each connection, and not in all. One that never reads holds about 1.3 MiB, or 8 MiB with the longest keys.
- `gateway list` has the agent's waits, and not its callers'.
- The pom has been validated, but Maven has never built it. CI uses `javac`.
