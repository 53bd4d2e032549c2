# Breaking the core of 0.3.0

An independent check of 917675b2, by a model. Each find has an entry that says whether it has been fixed since.

## Finds

Both had been shown only in the group simulator. They now show on the unchanged programs.

| find | what goes wrong | runs |
|---|---|---|
| [once-fast-clocks-send-time-back](../bugs/once-fast-clocks-send-time-back.md) | Without a roll, clocks that were fast at one start leave a lead that nothing records. With every clock right again, put-back disks repeat timestamps. One member put back with its memory is enough to send them back. | 5 of 5; 3 controls pass |
| [right-keepers-do-not-count](../bugs/right-keepers-do-not-count.md) | With all disks put back and two members' clocks slow, timestamps repeat, though every keeper's clock is right. | 3 of 3; 2 controls pass |

**The checked runs under faults found nothing.**

## The record and its checker

Two gateways on `client/txn`, one of them with the route feed and a state directory, recorded every timestamp, route, read, write and
verdict. They used puts, deletes, locks, batch reads, scans both ways with limits, old snapshots, transactions of 30 s, deadlines that
cut commits short, and `StatusOf` during and after commits. The lifetime of versions was 10 or 15 s.

The checker builds each key's history from the commit timestamps, and compares every read with it. It also checks that timestamps are
unique and in real-time order, that verdicts agree, that no two commits of a key overlap, and that epochs and the safe point never go
back. After a rebuild it excuses older values only in the listed keys. In the last eight rebuilds, of which four had a lagging
survivor, it was stricter: without one, only a write of the last 8 s could be lost.

It was first shown five planted errors: a timestamp that goes back, a lost write, an epoch that goes back, overlapping commits, and a
failed write that is read. It caught four at once. The fifth plant was itself wrong, and was caught once that was mended.

| in 15 runs, of 15 s to 6 minutes of faults | count |
|---|---|
| requests for timestamps | 606,097 |
| commits tried, confirmed, undetermined | 84,369; 51,637; 1,770 |
| reads, and keys in them | 93,439; 425,154 |
| answers of `StatusOf` | 13,711 |
| transactions whose outcome stayed unknown | 50 |
| lookups; readings of the safe point | 193,690; 538 |
| splits, merges, moves and transfers (accepted; not all were seen to end) | 1,343; 1,469; 758; 1,318 |
| violations, panics, halted replicas | 0 |

| fault | times |
|---|---|
| kill; SIGTERM; pause; handover | 30; 3; 36; 29 |
| partition, one-way cuts or loss | 26 |
| power cut that drops unsynced writes (ext4), with values of up to 3 MB | 14, half of them of all storage nodes |
| power cut that keeps them, of all or of a zone | 3 |
| full disks at nodes or members | 14 |
| wall clock off by a minute to a day, at a node, member or gateway | 11 |
| old disks at nodes (twice two at once, with five replicas, TLS and zones); at a member | 10; 1 |
| running copy of a node; stand-in; swapped addresses | 5; 6; 7 |
| `range recover` amid splits and merges | 13: two with five replicas and nodes that were cut off, one with a total loss |
| `recover`; `restore`; `node remove`; `drain` | 1; 1; 2; 3 |
| rule changed, among 1 to 5 replicas | 24 |

Three runs had links with 10 to 19 ms of delay each way, set to reorder packets. Six ran under TLS. Five more were lost to faults of the
harness, and are not counted. One counted run ended DEGRADED for its wrong clocks, and one because the harness did not replace a
removed node.

Apart from those, one gateway ran 629 rounds against an exact model, amid splits at raw and malformed bounds, and merges. It used the
empty key, keys of zeros, of 0xFF and of 8 KiB, empty values, own writes in scans, `CompareAndSwap` and `DeleteSpan`. No answer was wrong.

## Promises

- **Checked against the record:** B1, B3 (no wrong data), B4 (no lost write), B10, B12, T1 (timestamps, not IDs), R1, X1 to X4, X9, G1
  (it only rises, and no running transaction lost its snapshot), G2, K1 (timestamps; one `recover` and one `restore`), K10, C3.
- **Checked with one client and no faults:** X6, X8.
- **Exercised, and judged only by the record and by a return to health:** B2, B7, B9, B11, B14, T2, R3, R8, X5, G3, G4, M1, M3, M13, D1,
  D2, D7, D10, D11, K12 to K14. A deposed leader's answer, or a stale command, would have shown only if it had changed a result.
- **Broken:** D5 and the statement on right clocks in "What cannot be detected", and so B1 and T1. See the finds.
- **Not checked:** every stated time and speed, since four cores were saturated (B5, B6, B8, Q, and the T parts of all others); IDs and
  fences; relays and fleets; service holds; budgets and the placement of replicas; changes of members; the rest of D, G, K, M, R, T and
  X; and all of V, U, O, E, W, A, N and F, and of C but C3. Of the faults behind the known bugs, forks, other clusters, hung or slow
  disks, overload, DNS and stolen certificates were not played. Neither was a storage node put back with its memory.

## Leads

All were only read.

- A lead from once-fast clocks should also undo the floors of IDs and terms, and matter beside keepers that are put back too.
  `status` says HEALTHY while timestamps are an hour ahead of every clock, though a true `--off-by` depends on knowing that.
- `ownLocks.search` raises a node's `needsFrom` to the safe point, and never lowers it for a later lock. A prewrite that arrives after
  that, of a transaction that began below it, then has no kept outcome. If that node misses the commit and later survives alone, a
  rebuild rolls the lock back. That stays within the listed keys.
- A removed node does not count in `oldestNeededOutcome` once it is gone for good. Whether every node that can be taken back still
  counts was not traced.
- Thinly tried: a total loss (once), a rebuild after two old disks (never), and copies of large ranges amid power cuts (no move
  succeeded by hand in that run).
