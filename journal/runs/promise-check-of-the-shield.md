# The promises at 8160c5b0, judged from a record

This was an independent check of the core, by a model, with a recorder and a checker of its own.
Three recorded runs had TLS, five members (2+2+1), four relays and six nodes (3+2+1). Two had a fleet of 520, and one had 4,000 ranges.
The second run was cut short, so it has no final read. Ranges were split, merged and moved throughout.
There were 24 faults: kills, pauses, power cuts, cuts and losses of zones, one-way cuts, packet loss, blocked UDP, frozen relays, empty and old disks, an unattended recovery, and `recover`.
The three cores were saturated, so the counts are small, and the record judges no stated time. The broken promises come from staged scenes.

| promise | verdict | evidence |
|---|---|---|
| B1, T1, C3; B6's safety | held | 107,447 answers, none repeated or out of order; 3,496 IDs, none repeated. No clock jumps. |
| K1 | held | The same, across one `recover` and one unattended recovery. No restore. |
| T6 | held, as K4 qualifies it | 610 of 107,447 were over 3.3 s ahead, by at most 7.1 s, all within 4 s of the two recoveries. |
| K4, D2, D3 | held | Timestamps returned after two power cuts, 34 s after a lost majority and `recover`, and 36 s after a rebooted one. |
| C2 | held in part | Batches of 1 to 262,143 never overlapped. Its errors were not checked. |
| R1; B3's routing | held | 16,285 lookups in order; 62,791 routes held their keys. |
| R3 | held in part | 44,206 fed routes had all that was looked up before their date. |
| X1, X2, X9, B4, B10, B12 | held, as clients see them | 1,344 commits; 5,097 reads and 1,712 scans, none wrong. |
| X3 | held | 2,166 successive writes or locks of a key, none overlapping. |
| X4 | held | 193 final answers of `TxnStatus`. They agreed with `Commit`, which never returned `ErrUndetermined`. |
| X5 | held in part | 1,273 late repeats, and one reply in 60 lost. No second `Commit`. |
| X6 | held in part | Empty values, ends and limits. Own writes were not read. |
| G1 | held | 2,047 safe points in order and behind the lifetime; 15 service holds; 24 long transactions; 2,341 held reads. |
| G2 | held | 7 reads got `ErrTooOld`; other old snapshots were right. |
| B11, D1, D7 | held, as clients see them | One empty member, one old member and one old node gave no wrong answer. |
| T3; B6's stalls | **broken** | slow-leader-keeps-lead (3 of 3); short-deadlines-never-reach-members (3 of 3). |
| T4 | **broken** | slow-leader-keeps-lead; slow-relay-keeps-lookups (2 of 2); cut-from-leader-slows-lookups (2 of 2). It held for a slow leader alone, 6 of 6 times. |
| X7 | **broken**, with the rule of turns | slow-update-blocks-key (2 of 2). |
| C1 | not judged | 558 requests met the recorder's limit of 90 s in the first run, while other scenes starved its cores. |
| B2, B5, B7–B9, T2, T5, T7–T10, R2, R4–R7, X8, X10–X15, G3–G8, M1–M13, D4–D6, D8–D14, K2, K3, K5–K14, C4–C9, U, O, A, N, F | not checked | |

"Held" is about this record only. The known bugs' own scripts were not replayed.
