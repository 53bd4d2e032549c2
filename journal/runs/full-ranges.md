# Full ranges on real processes

Most tests use ranges that only declare a size. This one writes gigabytes through `client-go`, and takes them
through what an operator does. It is not part of CI. To repeat it:

    make full-ranges

It takes about 15 minutes on seven cores, and a few gigabytes of memory and of disk. Set `MERIDIAN_RUN_DIR` to an
empty directory to keep the logs and the disks.

## What it does

There are three members, and six storage nodes in three racks, without TLS. Every size and budget is the default,
and the planner runs throughout. Only `repair_wait` is lowered, to 20 s, while one node stays away.

1. Transactions write 5 million **small rows** of 100 random bytes, and 512,000 **padded rows** of 4 KiB, which
   compress to about a tenth. That is 2.7 GB.
2. From then on, blocks of both tables are rewritten and read back at random. The bank runs from the start.
3. The members are restarted one at a time, and the storage nodes by rack, under `maintenance`.
4. The fullest node of one rack is killed, misses its share of 200 MB of writes, and returns before any repair.
5. The fullest node of the next rack is killed, and returns once all its replicas have been replaced.
6. `GC` runs, and then again every 20 s.
7. The fullest node of the last rack is drained.
8. Every row is read back, and the middle half of each table is deleted with `DeleteRange`.
9. Both tables are scanned, and every key and value is compared with the last that was acknowledged.
10. The cluster is stopped, and every disk is read. Each range's three replicas must be alike, byte for byte. No other
    node may keep any of its keys, and no version may be left that the first `GC` should have collected.

It fails if any process exits by itself, other than the drained node. After each fault, every range must be reported
with three current voters.

## The runs

Run 3 had seven cores of a busy machine, and the others four. Other tests shared those cores during most of run 1, and for the
first three minutes of run 2.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| code | f963405 | the same, with the fixes of the [leads that may hang](../leads.md#leads-that-may-hang) | 78e2a09 |
| small rows | 5,000,000 | 3,000,000 | 5,000,000 |
| seconds between runs of `GC` | 20 | 60 | 20 |
| fill, in seconds | 396 | 369 | 258 |
| rolling restart, in seconds | 39 | 33 | 51 |
| return before the repair, in seconds | 97 | 77 | 58 |
| return after the repair, in seconds | 90 | 115 | 57 |
| first `GC`, in seconds | 20 | 11 | 7 |
| drain, in seconds | 24 | 169 | 49 |
| reading before the deletion, in seconds | 638, for all rows | 67, for half | 182, for all rows |
| `DeleteRange`, in seconds | 43, and failed | 32 | 33 |
| reading after it, in seconds | not reached | 127 | 101 |
| largest process after any step, in MB | 506 | 455 | 580 |
| the bank's transfers | 18,419 | 20,077 | 16,017 |
| the bank's snapshots | 1,760 | 1,609 | 1,440 |
| its longest wait, backlog included, in seconds | 426 | 51 | 18 |
| processes that crashed | 0 | 0 | 0 |
| verdict | **failed** | **passed** | **passed** |

**Run 1** read back every acknowledged row. Then its one `DeleteRange` of 2.5 million small rows ended in "the
outcome is unknown: the client has sent this write again". Leaders were moving, and the nodes had lately restarted or
received those ranges. [The documents](../../docs/pd-compatibility.md) allow that answer then, and say to run the
request again. It is a cost of the fix of [raw-swap](../bugs/raw-swap.md), and was not mended. The test had demanded
success at the first try, and so also complained of a block that was still there.

Its members also reported hung disks, all three within a second, and had no leader for 95 s. They recovered by themselves.
Other tests on those cores logged nothing in that time either, so we suspect the machine, but did not show it.

**Between the runs,** the test learned to repeat a `DeleteRange` whose outcome is unknown, and to count that. To fit in
20 minutes it got fewer small rows, fewer runs of `GC`, and a first reading of only the rows that are then deleted.

**Run 2** had 593 MB of small rows and 2,866 MB of padded rows acknowledged, rewrites included. No read or write of them
failed, and neither `DeleteRange` had to be repeated, so that part of the test has yet to run. All 122 ranges ended with
three identical replicas.

**Run 3** had the workload of run 1 again, since a test must not be made easier after it has failed. It had 825 MB of small
rows and 2,792 MB of padded rows acknowledged. No attempt failed, no `DeleteRange` had to be repeated, and all 62 ranges
ended with three identical replicas. The stall of run 1 did not recur.

## What the runs do not show

- Ranges are full only early on. In run 1 two had over 240 MB near the end of the fill. The planner then splits the
  busy ones, above all under the scans, and by the deletion most are far smaller.
- They do not record whether a returning node caught up from logs or by copies.
- We did not find out why the drain of run 2 took seven times as long as that of run 1.
- There is no TLS, no raw key and no rule of five replicas.
