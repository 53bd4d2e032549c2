# One safe way to run a transaction

Ten open bugs came from the ways in which `client-go` can be put together, and two guards against it let one cut link stop payments. We wrote a
Percolator client of our own, package `client/txn`, and refuse `client-go` unless a setting admits it. Those bugs are closed for the default,
and a transaction no longer makes one storage node ask another.

## The problem

`client-go` takes timestamps from PD's client, which [can return an old one](bugs/stock-old-timestamp.md). It believes any storage node about
[routes](bugs/planted-route.md), [keys](bugs/foreign-pairs.md) and [outcomes](bugs/false-lock.md). Release 0.1.1 had wrappers for most of that, but a
gateway had to know of each, and the servers could not tell who had used them. So the servers guarded against every client, and
[every client paid](bugs/one-cut-link.md). The wrappers also could not be imported beside `client` without a `replace`.

## The options

| option | how far it got | result |
|---|---|---|
| More wrappers and guards | release 0.1.1 | The list of known issues grew from 20 to 38. |
| A constructor that assembles `client-go` from our own timestamps, routes and transport | a prototype of 370 lines | It passed the scenes of five bugs. See below for what it could not do. |
| A client of our own, on the same messages | built, in about 2,000 lines | Chosen. |

The prototype looked like the smaller one, and was the plan. Reading `client-go` to finish it showed what would have stayed:

- It checks a node's health with the certificates in a global variable. A library would have to set that for the whole process.
- Its transport has no option for dialling, so a revoked storage node would still be believed.
- Its readers cache outcomes by start timestamp, so nodes must go on checking them with each other. That was half of the cut link's harm.
- `Begin` and scans take no context. Its `GC` uses the runner that [drops a context's error](bugs/delete-range-not-done.md), and then moves the safe point.
- It logs to standard output, and would bring PD's client, etcd's and Prometheus into every gateway's `go.mod`.
- It needs seven kinds of lookup, where `client.Router` has one, with hedging and detours.

What it does well is mostly what `meridian-store` does not serve: pessimistic locks, asynchronous commits and follower reads. The price of our
own is a second implementation of the protocol. `TestBothClientsKeepTheTotalOfTheSameAccounts` runs both on the same keys.

## Decisions inside it

**An outcome goes only to the node that showed the lock.** If that node is honest, the lock named the true primary key. If it is not, it has
misled only itself. So nothing needs checking between nodes, and the request says so with `request_source`. Under TLS a final outcome costs one
lookup, to see that the answering node still has that range. The nodes' own check cost two.

*A wrong turn:* the first version sent outcomes as `Commit` and `BatchRollback`, which no release checks, so that no label was needed. But a rebuilt
range refuses the commit of an older transaction, and such a lock could never have been resolved. It was found by reading.

**A reader passes a live lock by reading again without regard to locks.** Once the primary has been raised above the snapshot, neither that
lock nor any later one can commit below it. The list of resolved locks would do the same, but release 0.1.1 checks that list across nodes.

**Under TLS, `Commit` waits for every key.** Otherwise a thief in the primary's range [can undo a confirmed write elsewhere](bugs/thief-decides-transaction.md).
In the prototype that made a commit across two ranges 1.33 to 1.37 times as long. Without TLS there is no thief, so the rest is left to the background.

**A late call is not repeated. The other replicas are probed.** The first version gave a call up after 1 s, and doubled that. With the range's leader
frozen, the followers had a new one after about 2 s, but the put took 3.0 s in both of two tries, since the second call went to the old leader too. And
a busy node would get every slow request twice. With probes the put ended within a round of them after the election: 2.0 s and 3.5 s in two tries.

**Calls are unary.** `client-go` batches them on a stream, which saves processor time. We expected to pay for that, but
in the runs below the bank's process used less time for each commit, perhaps because it had fewer conflicts. A large fleet was not measured.

## What it costs

The bank ran with 16 tellers and 1,000 accounts against one cluster of three members and six storage nodes, for 8 s at a time. Release 0.1.1's bank, on an
admitted `client-go`, took turns with this one. Everything shared three cores of a machine with a load of about 200, so only the ratios mean anything.

| TLS | client | commits a second, run 1 | run 2 | run 3 | worst p99, ms | most processor time of the bank for a commit, ms |
|---|---|---|---|---|---|---|
| no | `client-go` | 47 | 65 | 46 | 3,834 | 6.4 |
| no | `client/txn` | 72 | 76 | 60 | 1,245 | 4.2 |
| yes | `client-go` | 57 | 62 | 47 | 2,441 | 6.4 |
| yes | `client/txn` | 86 | 66 | 73 | 1,114 | 4.0 |

The runs do not say how much of that comes from the guards being off, and how much from the client.

## Transactions over many ranges

With 16 requests at a time, 1,000 ranges took 63 rounds in each phase. These are medians of five transactions in ms, each of 1,000 keys in 1,000 ranges, under TLS. The builds
differed only in that limit, and alternated on three crowded cores. In one range, the write took 55 ms and the read 11 ms.

| requests at once | write, run 1 | run 2 | run 3 | read, run 1 | run 2 | run 3 | another gateway's slowest put |
|---|---|---|---|---|---|---|---|
| 16 | 2,661 | 2,108 | 3,119 | 471 | 492 | 531 | 2,475 |
| 64 | 1,772 | 1,454 | 993 | 294 | 226 | 181 | 1,253 |
| 256 | 1,305 | 1,163 | 822 | 147 | 185 | 121 | 1,029 |
| 1,024 | 515 | 890 | 578 | 126 | 173 | 169 | 954 |

We chose 256, and only for small requests, so that no more keys or bytes are under way than before. The other gateway's median put rose from about 30 ms to 60 ms meanwhile.
1,024 is faster still, but a whole fleet shares one certificate's limits at a node, and many such bursts together were not measured.
Reads later went back to 16, since [a small request can have a large reply](bugs/wide-batch-gets-lose-connection.md).

## Admitting client-go

Programs such as go-ycsb cannot be changed, so one setting admits it. Nodes record reads only then. Each node switches at its own heartbeat, and
needs no other: at the switch it marks the moment, and the next guarded prewrite takes a later timestamp from the oracle, which is above every
read that went unrecorded. A prewrite that is under way when the setting goes off does the same.

Only reads and prewrites are refused. A refused commit would tell `client-go` that its transaction had failed, though an earlier try may have succeeded.

A thief refuses nobody, so under TLS the coordinator also withholds `GetStore` and `GetAllStores` from gateways and relays. Nothing in those calls
tells `client-go` from PD's client alone, so that one loses them too. A mark that lets it through was weighed: `client.Router` gives the same addresses.

## What is still open

- A client that had cached the nodes' addresses before the refusal began can still reach a thief, until it restarts.
- Clients in other languages are not recognised, and were served [without the guards](bugs/unknown-client-unguarded.md) at first. They do not share PD's Go client.
- The thief of a relay's certificate and a storage node's together can name that node for any key, since routes carry no proof.
