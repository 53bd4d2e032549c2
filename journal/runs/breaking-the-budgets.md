# Breaking the budgets of memory and descriptors

An independent check of de318665, by a model. Each find has an entry that says whether it has been fixed since.

All runs used the unchanged programs as separate processes, on four cores of a busy machine. Unless stated, they had TLS and three storage nodes in memory control groups.

## Finds

| bug | class | shown | at 917675b2 |
|---|---|---|---|
| [abandoned-writes-fill-node-memory](../bugs/abandoned-writes-fill-node-memory.md) | crash | 4 of 5 runs, two with one certificate; the fifth was cut short at 1,951 MB; 2 controls pass | yes |
| [dead-gateways-block-large-writes](../bugs/dead-gateways-block-large-writes.md) | outage | 3 of 3; the control passes | no |
| [dead-gateways-block-large-reads](../bugs/dead-gateways-block-large-reads.md) | outage | 3 of 3; the control passes | no |

## What else was run (once each)

| fix | load | result |
|---|---|---|
| [large-writes-fill-node-memory](../bugs/large-writes-fill-node-memory.md) | 100 gateways read 8 MB values, 8 or 16 at once, at 2 and 1 GiB | no kill or failure; peaks of 947 and 829 MB |
| | 8 gateways with 600 Puts of 15 kB each, at 1 GiB | no kill or failure; 429 MB |
| | 40 gateways mix large reads and writes, at 1 GiB | no kill or failure; 833 MB; calls of up to 38 s |
| | prewrites by `BatchCommands` (3 runs) and with gzip (2 runs), which pass the lanes by | no kill; up to 921 MB of 1 GiB |
| | 30 and 60 gateways each make 100 Gets of 200 kB over a capped link | all succeed; with 60, at least 13 connections were closed for memory |
| [busy-range-has-writes-resent](../bugs/busy-range-has-writes-resent.md) | 12 gateways make three Puts of 8 MB each, while a node is killed and restarted | all 36 commit within 18 s; the bytes sent were not counted |
| [full-port-ends-storage-node](../bugs/full-port-ends-storage-node.md) | its script with 256 files, without TLS | passes |
| [observer-uses-up-descriptors](../bugs/observer-uses-up-descriptors.md) | 24 runs of `status` at once by one observer, beside a frozen member | all answer |

Not tried: forwarded-answers-fill-leader, closed-connections-keep-answers, unread-scrapes-blind-monitoring, wrapped-client-piles-up-calls, the dashboard, gateways built from 917675b2, and the memory of members and relays. No history was checked for wrong answers.

## Leads

- After a flood of abandoned writes had ended, a Put of 100 bytes did not finish in 20 s. The time to recover was not measured.
- Ten gateways with six prewrites of 8 MB each on `BatchCommands` had 1 success and 179 failures at 2 GiB, with connections closed for memory. `recvList` gives its share back once it has decoded. The test client reconnected at any failure, which may be part of it.
- 40 gateways with 100 lasting readers of 200 kB each had 535 of 5,023 Gets fail, on starved cores. Replies of under 256 KiB wait for no room. Not compared with 917675b2.
- Gateways that are slow, and not dead, hold shares for as long as their values take to arrive. Three on links of 1 Mbit/s should block all values of over 1 MiB for minutes. Only read.
- A write that waits in one range's queue keeps its share of the node's lane, so one slow range should hold up the large writes of all. Only read.
- Four identities that leave forwarded reads unread can take all 32 of a follower's connections for reads, and admins share those. Only read.
- At 1 GiB, `BuildingBytes` is one reservation, so a node builds one large reply at a time, and none while a batch stream holds one. Only read.
- The shares add up to more than the memory: a half for connections, a sixth (times its copies) for requests, a quarter for answers, a quarter for logs of copies, and an eighth for the cache.
