# failed-split-not-retried: a step that timed out once was not tried again

**Status:** fixed.

**Found by** a model, which read every mark that the planner keeps after a failure.

**How it showed.** In the simulator, the commands of one split were lost. The range stayed over `split_bytes`, and `explain` said that nothing needed to move.

**Cause and fix.**

| mark | what cleared it | now |
|---|---|---|
| A split for size timed out. | The pin's end, after 35 minutes, which any move put off. Nothing then reviewed the range. | A new version of the range, growth by a quarter, or a wait that doubles from 2 to 32 minutes. `explain` shows the wait. |
| A split gave way to a repair. | That, or the repair. Beside a silent zone there is none. | The same, or the repair. |
| Splits for heat were useless. | Cooling for 35 minutes, even if they had only timed out. | Splits that never took place are forgotten after 35 minutes. |
| A node failed to take a copy or the lead. | A fifth of `repair_wait`: 34 hours if that is a week. Its drains stood still. | A minute at most. |
| A node flaps. | Twice `repair_wait`. | Ten minutes at most. |
| A node copies slowly. | A copy on time, or twice `repair_wait`. | Unchanged, since it still gets what no other node can take. |
| A node does not answer. | The next probe. | Unchanged. |
| A move got stuck. | 30 s. The count of stalled moves waits for a success, or the end of the need. | Unchanged. |
| A copy was swapped twice for a faster one. | The end of the range's task. | Unchanged, since it stops only further swaps. |
| Heat or an operator placed a range, or tried to. | 35 minutes. | Unchanged, since it stops only balancing. |

**Cost.** A range of one huge key is tried seven times in its first two hours, and then about twice an hour. Each time, `status` shows a stalled move for 30 s.

**Tests.** Those in `placesim/retry_test.go`, and `TestALongRepairWaitKeepsNoNodeShunned`.
