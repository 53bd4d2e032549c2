# slow-clock-backup-sends-time-back: a second restore without a roll can undo the false lead of the first

**Status:** open.

**Found by** an independent check of the fixes, by a model.

**How it showed.** A cluster without a roll was backed up while two members' clocks were 30 minutes slow, and again after they were set right. A restore of the first backup moved time 30 minutes ahead. A restore of the second, with the true time as `--off-by`, sent it back as far. With the lead added, `--off-by` was refused. Release 0.3.0 keeps the order here.

**Cause.** Slow clocks [look like a lead](../the-clocks-lead.md#may-the-lead-rise), so the first backup has one, and a restore adds it. The second backup knows nothing of that.

**What was weighed.** Each was rejected on reading.

| option | what follows |
|---|---|
| Add no measured lead, as in 0.3.0 | One restore is enough to send time back, after clocks that were once fast. |
| Accept an `--off-by` up to an hour ahead | A wrong time zone or slow clocks are no longer refused, as tests of 15 and 40 minutes require. Unless the difference is waited out, a slip moves time ahead, and the next true statement sends it back. |
| A separate statement of the lead | It is the likeliest fix. It changes the command and the request of `recover`, which a member of 0.3.0 would ignore. There was no time for it. |

**What has changed.** The first plan says how large a lead it adds, and that a later restore needs it. The refusal says to wait until the stated time has passed, and it is accepted then. That keeps the order, but costs an outage as long as the lead, and rests on the operator.

**Tests.** `TestABackupFromATimeOfSlowClocksSendsNoTimeBack` in `groupsim` is marked as expected to fail. `TestAPlanTellsOfALeadThatOtherBackupsMayLack` and `TestATimeWithALeadIsTakenOnceItHasPassed` in `recovery` cover the way round.
