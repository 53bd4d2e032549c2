# Sharing a process out by identity

**Summary.** One gateway certificate could starve every other gateway, or fill a member's memory,
because each limit applied to one stream, and a caller may open thousands. Timestamps, processor
time, connections and memory are now counted for each certificate's identity, and the first three
are shared out only when they are short, so that a fleet with one certificate is not punished.
Beside the greediest gateway, an honest one's median wait fell from 837 ms to 0.42 ms.

All figures but the last table's are single runs on a shared machine with a load average of 50 to
240.

## Timestamps

The table gives an honest gateway's median wait, while another asks for 131,072 timestamps at a
time.

| greedy streams at each member | a3ea655, ms | now, ms |
|---|---|---|
| 10 | 24 | 0.56 |
| 100 | 188 | 0.46 |
| 1,000 | 837 | 0.42 |

These options were reasoned about, and only the last was built.

| option | why not, or why |
|---|---|
| A fixed rate for each identity at each frontend | A rate that suits a fleet lets one certificate use up the oracle through 13 frontends. |
| A limit at the leader alone | A poll mixes all gateways' requests, so refusing it punishes the honest ones. |
| A second queue, for polls that may be refused | It is exact, but doubles the state of the loop that we want to simplify. |
| **A budget from the roster, divided among identities** | Chosen. The roster, the list of frontends, already has each one's rate. Requests for up to 64 timestamps touch no shared state. |

A stream waits its turn and reserves nothing ahead. With reservations, a caller that asks and
cancels would leave its certificate in debt for as long as it liked. The leader limits each relay
certificate too. On a3ea655 one relay used up 9.1 s of the timestamps' physical time in 6.2 s. At
that rate it reaches the ceiling, and everyone must then wait.

## Small requests

Many small requests use up processors instead. One member had two cores, and one gateway flooded it.

| flood | honest client | a3ea655's median, ms | now, ms |
|---|---|---|---|
| 16,000 stock streams | ours | 16.6 | 4.5 |
| 16,000 stock streams | stock | 79 | 19 |
| datagrams on 4 sessions | ours | 230 | 0.25 |

The last row flatters us: the busy machine sent 567,000 datagrams a second to a3ea655, and 308,000
to this code. We first planned to drop the flood. But a saturated honest fleet looks just the same,
and its retries would feed the overload. So the loop defers the dominant identity and drops nothing
until 16,384 of its messages are waiting. The 16,000 streams got 76,300 answers a second alone, and
75,900 beside a rival. Whether deferring costs a saturated fleet of our own clients anything is not
known: two pairs of runs on the busy machine disagreed, with medians of 385 and 463 ms alone, and
807 and 274 ms with a rival.

## Memory

One connection with 150 unfinished requests of 16 MB made a3ea655's leader grow by 2,357 MB. It now
grows by 67 MB, and by 278 MB if they come on 50 connections.

- *Smaller static limits* fail, because 4,096 streams and 50,000 connections multiply any of them.
- *Pausing the connection* can deadlock an honest client, whose messages are interleaved.
- *Closing it* needs to know what grpc-go holds, and grpc-go does not say. So `port/meter.go` counts
  frames. It reads a stream's ID by reflection, which a test guards against upgrades.

Two guesses were wrong. The meter first used a `stats.Handler`, which took a health check from 135
allocations to 162. Stock clients make thousands of those a second, so interceptors replaced it, at
139. And one limit first covered both requests and answers. At a storage node it had to allow for
honest large scans, and so let unfinished requests take 547 MB.

A relay now has a connection to the leader for each identity. With one for all, a greedy gateway
would have had that closed for everyone.

## Registrations and IDs

One `store` certificate could use up all 20,000 node records. It could also claim an ID just below
2^62, the bound above which a claimed ID is refused. The allocator then moved above the bound, and
every later node was refused for good. A bound on claims must not apply to what the allocator itself
gives out.

## The peak

`meridian bench failover --kinds none --faults 3` ran five times for each commit, alternately, on a
32-core EPYC that ran nothing else of ours. The new commit was b373e9c, which still had the stats
handler.

| flags | a3ea655: median p99, ms | its range | b373e9c: median p99, ms | its range |
|---|---|---|---|---|
| none | 11.3 | 7.1 to 14.1 | 8.3 | 5.0 to 10.2 |
| `--tls` | 8.8 | 5.8 to 12.6 | 7.6 | 6.7 to 13.0 |
| `--server-cores 4` | 35.1 | 26.2 to 37.1 | 32.6 | 24.3 to 140.3 |
| `--client pd` | 34.3 | 32.5 to 63.5 | 50.9 | 34.3 to 62.2 |

Each new median lies inside the old range, so this shows no gain. The stock client's is the worst,
which is why we looked for allocations and removed the stats handler. That change has not been timed
at the peak. We do not know the cause of the one run at 140 ms.
