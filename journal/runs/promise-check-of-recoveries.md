# The promises at d4217329, judged from a record

The runs had 3 members, 4 nodes, a relay and uneven gateways: busy, quiet, relay-only, PD's, and raw gRPC at each member. Ranges were split, merged and moved throughout, and the GC lifetime was 10 s.

- Run 1 (TLS, 18 min): killed, paused and cut leader; frozen majority; three-way split; killed and paused node; empty member; power cut; 3 of 4 keepers frozen for 50 s; `recover` after two lost disks; `recover` beside a cut-off majority.
- Run 2 (plaintext, 7 min): killed, paused and stopped leader; old member disk; killed relay; paused gateway; all members killed; two kinds of reboot; `recover` beside a cut-off majority.

Both met their time limit, so they have no final read, and each left 3 transactions in flight. The two cores were saturated, so they judge no stated time. There were no clock faults, and no delay or loss.
This is an independent check by a model, with a recorder and a checker of its own, which were not kept. The checker was not tried on a planted fault.

| promise | verdict | how checked |
|---|---|---|
| B1, T1, C3, C5; B6's safety | held | 121,839 answers, unique and in real-time order: UDP, TCP, Pinned, Polled, Request, 3 ms deadlines, batches, Begin, wrapped PD (sync and async), raw Tso, CLI. 7,928 IDs unique, also against range and replica IDs. No `RefuseRevoked`. |
| B2, T2 | held | No timestamp, route, ID, safe point or hold was answered in three windows without a majority. |
| K1, K4, T6 | held | Across three runs of `recover`. At most 2.2 s ahead of the clock. |
| T3 | held in part | A relay-only gateway was served throughout, apart from outages. |
| T7 | held | Timestamps went on for the 50 s without keepers (longest gap 1.7 s). |
| R1, R3, R6; B3's routing | held | 77,729 routes: epochs in order, right bounds, the feed never behind its date. 2,473 route scans without gaps. |
| R7 | held in part | All routes were back 3 s after `purge --all`. |
| X1-X3, X6, X9, B4, B10, B12 | held, as clients see them | 1,446 commits and 1,429 failures; 4,937 reads and scans, with own writes, against a model of versions. `Commit` never gave `ErrUndetermined`. |
| X4, X5 | held | 2,559 final answers of `StatusOf`, also racing and late, agreed with `Commit`. Each second `Commit` gave the same. |
| X8 | held | 656 swaps, none twice; 1,477 reads, none stale; 243 spans deleted and counted rightly. |
| G1 | held | 7,037 safe points in order and behind the lifetime; 180 requests for holds; 61 long transactions. The safe point took only 65 values. |
| G2 | held | 21 `ErrTooOld` and 15 "unknown"; other late answers were right. |
| B11, D1, D2 | held, as clients see them | An empty member, an old disk, reboots and a power cut. |
| C1, C2 | held in part | 300,000 receivers had 300,000 calls, `ErrClosed` for the waiters; `ErrBadCount`. `ErrOverloaded` was not reached. |
| C4, K3, K5, D13, O3, O5, A1, A2, A5, A8, N1, N2 | held in part | One or two staged cases each. |
| M6 | held in part | A rule, a setting and a pause outlasted a killed leader. |
| N4 | not judged | A comma in a size is refused. `split_bytes=0100MB` is taken, as 100MB. |
| B5, B7-B9, T4, T8-T10, R2, R4, R5, X7, X10-X15, G3-G5, G7, G8, M1-M5, M7-M13, D3-D12, D14, K2, K7-K14, U1-U7, O1, O2, O4, O6-O8, C6-C9, A3, A4, A6, A7, A9, N3, N5-N8, F1-F5 | not checked | |

Two light runs under TLS followed, on cores that were not saturated. The first met its time limit, and its record was lost.

| promise | verdict | how checked |
|---|---|---|
| T5; B6's stalls | held | The longest wait through two killed leaders was 36 ms (the README allows 70). In saturated run 2, beside a compile, one kill stalled timestamps for 4 s, about until that member's restart. That was not traced. |
| K1, K4, K6 across `restore` | held | 3,162 timestamps, 277 IDs, 750 routes and 403 reads were right. Service was back after 35 s, 2.8 s ahead, with its setting. |
| X2, X4 | held | 22 commits gave `ErrUndetermined`. All were settled, and reads agreed. |
| G1 for `Client.Hold` | held | After three killed leaders, the safe point stopped exactly at the holds of an idle Polled client and of a TCP-only one. |
| G6 | held in part | A killed gateway's hold left the list after 11 s, with a lifetime of 10 s. In the other run, the safe point still stood at such a hold 15 s after the kill. |
