# Independent check of the baseline (3eba114)

This is the record of that early commit, and is not kept up to date.

**No violation of P1, P2, P7 or ID uniqueness. Two bad inputs get no error.**

## Promises checked
- P1: timestamps are unique, and above all received before the request was sent.
- P2: no answer without a majority, or from a deposed leader.
- P7: an old or empty disk catches up first, in the hard case too, with and without reboot.
- No ID twice; time within 5 s after 100 failovers.
- Recovery when all restart, or one of a killed majority does.
- Stalls under 1 s; a hung or full disk gives way; bad input gets a clear error.

## Method
Black box: three and five members, default and lease-only. Each ran 39 scripted scenarios, 100 failovers and four minutes of random faults, with clients pinned to every member and stock clients.

Answers: 6,143,762 Tso (1,229,481 stock), 271,451 IDs. Faults: 1,483 kills, 142 stops, 189 freezes, 589 partitions (202 two-way, 209 one-way, 178 bridged), 210 wipes, 204 old disks, 413 reboots.

In 92 periods of required silence nothing was answered (a running lease-only lease was allowed 1 s). The checker caught five planted corruptions, and a disk rolled back with its mark.

Untested: clock steps, stopped clocks, lost unsynced writes, TLS, peak load.

## Broken promises
1. **Disagreeing peers.** Kill m1 of three; restart it on its address with an empty directory and only itself in `--peers`. It founds and leads a second cluster. In 3 s nobody logged the disagreement.
2. **A client that never reads** gets no error: send Tso requests for 35 s, then read, and the stream carries on. Others waited at most 76 ms.

## Liveness
Every group recovered. Time ran at most 3.0 s ahead. Hung and full disks gave way in 0.6 and 0.9 s.

| worst stall, ms (default / lease-only) | surviving member | stock client |
|---|---|---|
| leader killed | 61 / 252 | 523 / 514 |
| stopped | 40 / 234 | 517 / 756 |
| frozen | 152 / 359 | 4,018 / 4,011 |

These are single closed-loop samples for each group. The 4 s is the stock client's documented floor.
- SIGTERM of the leader failed a stock request in all four groups, where a handover should cost a few round trips.
- One-way cuts of the leader stalled survivors up to 0.84 s (1.16 s lease-only).
- Back-to-back leader kills stalled the stock client up to 4.6 s.

## Unclear errors
- Messages recommend `meridian recover`, `member add` and `status`, which do not exist yet.
- "It is stopping, or its disk is slow" should say which.
- Cluster IDs are hexadecimal at start-up, decimal elsewhere.
