# The first repairs on real processes

These runs support [budgets](../budgets.md). They had the first throttle, which has since been
[replaced](../throttle.md).

`meridian bench repair` started 24 storage nodes in 6 racks, with 480 ranges. Each range held 4 MB
of real data, and declared 96 MB. The bank ran at 300 transfers a second. The benchmark killed a
node and then a rack, and timed the bank from the end of the wait before repair until every range
had all its replicas. The nodes' own limit on copies was lifted, so only the budgets held them back.

The target is that the bank's p99 during a repair is at most 1.5 times its p99 with no fault. **It
is met at a third of that rate of transfers**, but only since [copies left the node's event
loop](../budgets.md#copies-leave-the-loop), which came after these runs.

## On an overloaded machine

Every run in the first table healed by itself with no violation. But all ran on a machine with 32
cores and a load average of 60 to 500, where the p99 with no fault ranged from 30 ms to 12 s.

Two earlier runs were saturated before any fault, and were stopped. The rate was then halved, so
**the table is at `--rate 150`**. Runs at that rate were saturated too, which points at the machine,
and the default is 300 again. A cell has the bank's p99, and for a repair also how long that took.

| budgets | load average | with no fault | while a node is repaired | while a rack is repaired | afterwards |
|---|---|---|---|---|---|
| off | about 170 | 83 ms | 1,536 ms (18 times), for 2.7 s | 6,345 ms (76 times), for 7.7 s | 8,929 ms |
| on | 70 to 540 | 3,531 ms | 71 ms, for 23 s | 122 ms, for 64 s | 74 ms |
| on | about 100 | 32 ms | 62 ms (2.0 times), for 14 s | 164 ms (5.2 times), for 52 s | 40 ms |
| on, with the slow start below | 70 to 250 | 30 ms | 3,619 ms, for 35 s | 31 s, for 153 s | 46 ms |
| on, with the slow start below | 110 to 380 | 12 s | 30 s, for 43 s | 52 s, for 81 s | 59 s |

The first three rows show that the budgets are what protects the bank, by a factor of 10 to 50. Only
the third had a steady machine, and it misses the target. In that run a node's repair was a single
wave of 60 copies, which were all allowed before any had ended. A copy hurt as it ended, when its
4 MB were written and synced in the node's one event loop, so the throttle reacted too late.

So we added a slow start (`surveyPace`, since removed). While there were clients, each node began
with one copy at a time and gained the rest over 24 s. All nodes slowed down together when the sum
of their p99s rose by 15%. That cost the scenario `dead-node` 1 to 3%.

These runs could not show whether that was enough. In both runs with the slow start the machine was
swamped, and in the first the bank was already 8 s behind before the rack's repair began. The next
thing to try was to ingest a copy as a table file, outside the loop.

## On a machine that ran nothing else

On a 32-core VM ([conditions](measurements.md#repair)), 300 transfers a second also filled the
cluster's ten cores before any fault, and the p99 with no fault was 12 to 14 s. Its host was busy,
but that rate is probably too much for ten cores in any case. These runs had `--rate 100`, at
e3587df, one run each:

| budgets | with no fault | while a node is repaired | while a rack is repaired | afterwards |
|---|---|---|---|---|
| on | 27.0 ms | 30.3 ms (1.12 times), for 32 s | 55.7 ms (2.07 times), for 77 s | 22.6 ms |
| off | 24.3 ms | 801 ms (33 times), for 1.5 s | 2,949 ms (121 times), for 4.5 s | 3,609 ms |
