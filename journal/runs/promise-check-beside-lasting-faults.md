# A check of the promises beside lasting faults

This was an independent check of commit 25aa22c0, by a model. Its three finds have since been fixed.

All runs were on real processes, on four crowded cores. Three fault runs (21 minutes) had TLS, 3 or 5 members, 7 nodes in zones of 3, 2 and 2, four relays, four
gateways, collection, and splits to about 100 ranges. One had 520 more clients. Lasting faults were cut links of every kind but gateway to node, and dead, hung or full
members and nodes. Kills, reboots, pauses and isolations came on top.

**No merge was seen:** the planner waits 10 minutes, and no run was that long. The kernel has no netem, so the zones had no distance.

| promise | verdict | evidence |
|---|---|---|
| B1 | held | 295,840 timestamp answers were unique. Those of Timestamps, Begin and the wrapped PD client (38,772, beside 24,237 cancelled calls) were also above all that any process had seen. RefuseRevoked not checked. |
| B2 | held | Two losses of the majority of 8 s: all gateways waited, and resumed within 1 s of the end. A gateway at an isolated member got nothing for 29 s. IDs not judged. |
| B3 | held | 21,715 fresh lookups and 5,039 of PD's client: no version went back. No wrong read by a stale route. |
| B4 | held in part | 26,963 commits through 58 passing faults and 16 lasting ones: every later read saw them. Disks were tmpfs, so no unsynced write was lost. No old or empty disks. |
| B6 | held in part | No gap in timestamps over 1.5 s while a majority ran. No clock jumps. |
| B10 | held in part | 26,963 commits through 58 passing faults and 16 lasting ones: every later read saw them. Disks were tmpfs, so no unsynced write was lost. No old or empty disks. |
| B12 | held in part | 26,963 commits through 58 passing faults and 16 lasting ones: every later read saw them. Disks were tmpfs, so no unsynced write was lost. No old or empty disks. |
| T1 | held in part | 6,703 AllocID answers, none repeated. No clock jumps. |
| T2 | held | Two losses of the majority of 8 s: all gateways waited, and resumed within 1 s of the end. A gateway at an isolated member got nothing for 29 s. IDs not judged. |
| T3 | held | Gateways that reached one follower, one relay, no leader, or no UDP, beside six patterns of faults among servers: no gap over 1 s (timestamps) or 4 s (routes). In a fleet of 520, routes waited up to 8.4 s. |
| T6 | held in part | None of those checked for order was 3.5 s ahead. No large batches under faults. |
| R1 | held | 21,715 fresh lookups and 5,039 of PD's client: no version went back. No wrong read by a stale route. |
| R3 | held in part | The cache never fell behind a lookup, in 21,715 checks. Completeness at Date not checked. |
| R4 | in doubt | Seven times after a cut or a freeze, the feed's Date was over 4 s old for 10 to 15.5 s. Not traced. In a large fleet it lagged up to 57 s, as docs/sizing.md says. |
| R6 | held in part | One Router.Scan, of 5 routes. Do not checked. |
| X1 | held | 335,243 reads and 3,862 scans matched a model of versions. No two commits of a key overlapped (Lock too). Every sum was right. 1,734 commits were by client-go. |
| X2 | held | No write of a failed commit was ever read, also with deadlines and Close amid commits. |
| X3 | held | 335,243 reads and 3,862 scans matched a model of versions. No two commits of a key overlapped (Lock too). Every sum was right. 1,734 commits were by client-go. |
| X4 | held | 916 undetermined commits were settled (798 committed, 118 not), and 4,783 verdicts agreed with Commit and the reads. Some questions raced their commits. |
| X5 | held in part | 397 second Commits. Late requests only as the faults caused them. |
| X6 | held | 794 scans with own writes, empty keys and values, and bounds of 8 KiB and more. |
| X7 | BROKEN | deadlines-waste-every-turn, turn-lapses-in-long-commit, cut-gateway-holds-shared-key. They break its sense (payments go on), and the second breaks the text of client/README.md. In the fault runs, all 21,318 Updates succeeded; the slowest took 22 s. |
| X8 | held | 320 CompareAndSwap calls (46 swaps, the counter 46), and 3 DeleteSpan. No faults. |
| X9 | held in part | 26,963 commits through 58 passing faults and 16 lasting ones: every later read saw them. Disks were tmpfs, so no unsynced write was lost. No old or empty disks. |
| X10 | held in part | No gateway went 5 s without a payment because of a killed, frozen or hung node. Finer times not measured. |
| X15 | held | One cut of 74 s, beside four other faults. |
| G1 | held | 28 moves, none down, and none past any of 36 transactions of up to 60 s, with a lifetime of 20 s. Service holds not checked. |
| G2 | held in part | No wrong answer while collection ran. No collected snapshot was read on purpose. |
| G4 | held in part | No wrong answer while collection ran. No collected snapshot was read on purpose. |
| G5 | held in part | It moved, with gaps of up to 129 s, which long transactions and elections may explain. |
| M9 | held in part | Zones of 3, 2 and 2 nodes had equal counts of replicas. |
| O1 | held in part | 531 verdicts: none said unavailable, and it said UNKNOWN in both real outages. One call begun 3 s before an outage ended said served; its end was not timed. It says HEALTHY through all three finds. Metrics not judged. |
| O3 | held in part | It answered without a majority, twice. |
| C1 | held in part | 185,715 calls for timestamps, no error. ErrClosed after Close. Request not checked. |
| C2 | held in part | Counts -1, 0, 1, 262,143 and 262,144. ErrOverloaded not checked. |
| C5 | held | 295,840 timestamp answers were unique. Those of Timestamps, Begin and the wrapped PD client (38,772, beside 24,237 cancelled calls) were also above all that any process had seen. RefuseRevoked not checked. |
| C6 | held in part | Refused when not admitted, and served when admitted. Beside a hung disk, it made no payment for 51 s (once), while client/txn went on. |
| C8 | held in part | Timestamps, GetRegion, AllocID and the safe point. 16 of PD's patient timestamp calls and 29 lookups failed amid faults. |
| N1 | held in part | A key or value one byte too long is refused. 12 largest values at once, and 10 scans of them at once, succeeded. |

**Not checked** (100): B5, B7, B8, B9, B11, T4, T5, T7, T8, T9, T10, R2, R5, R7, X11, X12, X13, X14, G3, G6, G7, G8, M1, M2, M3, M4, M5, M6, M7, M8, M10, M11, M12, M13, D1, D2, D3, D4, D5, D6, D7, D8, D9, D10, D11, D12, D13, D14, K1, K2, K3, K4, K5, K6, K7, K8, K9, K10, K11, K12, K13, K14, U1, U2, U3, U4, U5, U6, U7, O2, O4, O5, O6, O7, O8, C3, C4, C7, C9, A1, A2, A3, A4, A5, A6, A7, A8, A9, N2, N3, N4, N5, N6, N7, N8, F1, F2, F3, F4, F5.
