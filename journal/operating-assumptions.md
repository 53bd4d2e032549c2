# What the servers assume of their hosts and libraries

A reading of the libraries and of the units in `deploy/` found assumptions that did not hold. Most are mended, and two are kept on purpose.
None could give a wrong answer, and the cost of none was measured.

| relies on | the mismatch | what was done |
|---|---|---|
| Control groups | Only the top `memory.max` was read, which misses systemd's `MemoryMax` and version 1. | The library `automemlimit` reads the whole hierarchy. No test of ours runs under such a limit. |
| Privileges | A larger UDP buffer and a higher priority were refused silently. | The log says so once, with the remedy. |
| grpc-go | It sets `TCP_USER_TIMEOUT` only on a bare connection, so under TLS a dead path was found only by the keep-alive, 10 s later. | Callers set it themselves. |
| grpc-go, in servers | The same goes for accepted connections. | Kept. It only frees a dead caller's memory after 80 s instead of 20 s. |
| Pebble | It could open 1,000 files, although the port leaves only an eighth of the limit. | It gets a sixteenth. |
| Pebble | A cache of 32 MiB and one compaction were meant to serve 560 GB. | Both follow the size of the data at each start, within an eighth of the memory and half of the cores. |
| kvproto | `available = 0` was taken for "not given", so a disk that other files had filled looked roomy. | It means full. |
| kvproto | `status_address` and `peer_address` were dropped. | They are kept, within the bound on a node's description. |
| Go | Setting `GOMAXPROCS` ends the runtime's tracking of CPU quotas. | Kept. The number of loops is fixed at the start, and the runtime would take their processors away. Restart a member or relay after changing its quota. |

Sizing Pebble's cache by the machine alone was rejected on paper: hundreds of nodes share one machine in the lab, and each would claim an eighth of it.
The price is that a node which has grown gets its larger cache only at its next start.
