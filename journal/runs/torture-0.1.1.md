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
