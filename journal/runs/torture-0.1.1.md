# Long torture runs of 0.1.1

Each ran `meridian-lab torture --duration 15m` once, on a fresh seed, at commit 62240cc, with four cores of a crowded machine.

| members | TLS | seed | faults | operations | result |
|---|---|---|---|---|---|
| 3 | yes | 777861684 | 51 | 2,091,061 | no violation |
| 5 | yes | 3556886392 | 48 | 2,343,696 | no violation |
| 3 | no | 3333991307 | 80 | 2,996,103 | no violation |
| 5 | no | 2603836568 | 26 | 890,877 | **failed** after 307 s: ranges stayed without routes |

The failure is [disk-lost-across-restore](../bugs/disk-lost-across-restore.md), which is open. No write was lost in it, and no answer
was wrong.

## A second series

The same, at commit b183076. Since then only the wait in [one fix](../bugs/delete-range-stops-old-learner.md) has changed in the programs.

| members | TLS | seed | faults | operations | result |
|---|---|---|---|---|---|
| 3 | yes | 2647117719 | 64 | 2,471,552 | no violation |
| 5 | yes | 1438823841 | 64 | 2,198,303 | no violation |
| 3 | no | 8193192 | 88 | 3,136,676 | no violation |
| 5 | no | 2536621511 | 64 | 2,756,816 | no violation |

The bug that failed the first series is still open, so other seeds can fail. Four runs were also begun at 326690a, and their results were
lost unread.
