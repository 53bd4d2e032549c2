# When the group's time is ahead of the wall clocks

**The problem.** If no disk knows how far timestamps have got, a floor comes from wall clocks. But the group's clock never goes back, so it can lead them for days.
Release 0.3.0 logged that lead only at a founding, lowered it on the leader's clock alone, and added it in only three places.

**The choice.** The leader logs the lead with its ceilings, whatever caused it, by what most clocks say. Floors read wall clocks through one function, `Lead.AddedTo`.
All of it is in package `leadership`, so the simulator runs it. There is no new format level: the records are ones that 0.3.0 carries along.
At first the lead went into the record that 0.3.0 reads, [which was a mistake](bugs/rollback-throws-time-ahead.md).

**The result.** `TestLeadStorms` draws a cause of a lead, wrong clocks on minorities and majorities, and then puts every disk back. On 917675b2, 31 of 60 seeds repeated timestamps.
Now none does. [`spec/lead.pml`](../spec/lead.pml) has the rules in every order. The bugs were [moved-in-lead-forgotten](bugs/moved-in-lead-forgotten.md),
[lead-hides-put-back-member](bugs/lead-hides-put-back-member.md), [restore-lowers-high-ids](bugs/restore-lowers-high-ids.md),
[once-fast-clocks-send-time-back](bugs/once-fast-clocks-send-time-back.md) and [right-keepers-do-not-count](bugs/right-keepers-do-not-count.md).

## May the lead rise?

When most clocks step back by an hour, either they were fast or they are now slow. No member can tell. If they are slow, and are set right during an outage, a logged lead throws time ahead.

| option | what follows | |
|---|---|---|
| Never raise it | Clocks that were once fast make timestamps repeat. | That was the bug. |
| Raise it by no more than the steps that the group has taken | Slow clocks raise nothing, but a group that was founded under fast clocks is not covered. | Rejected on reading. |
| Raise it after 5 minutes | Disks from those minutes are not covered. | Rejected on reading. |
| Limit the lead to an hour | Clocks that were a day fast are not covered at all. | Rejected on reading. |
| Raise it at once, and limit what it adds to an hour past both the clock and the log | Any lead is covered for disks under an hour old, and any age for leads under an hour. | Chosen. |

The first version stopped there, and `TestResumeStorms` failed in 6 seeds of 10, with timestamps 7 to 17 s ahead. It changes the members' slow clocks at each power cut, beside right keepers.
The test was right, since the cluster had the evidence. So the lead over the keepers' clocks has a record too, and the members' counts only as far as that one, or [what is left of the founding's](bugs/founding-lead-overrules-keepers.md), bears it out.
One record for both was a wrong guess: slow members would have put right keepers ahead.

## A member's own kept time

The obvious fix adds the logged lead to the member's wall clock. That misses a member with a right clock beside two that are still fast, since nothing is logged then, and the record
may be a second off, which is half of the 2 s that are promised. So a member notes its own lead whenever it follows a leader. It needs no record.

## Right keepers, slow members

Every disk is old, the keepers say that 60 s have passed, and the members say 30 s. That is just what a power cut of 30 s looks like beside keepers that are fast, or lie.
So no rule can both keep the order in the first case, and neither move time nor wait in the second.

| option | what follows | |
|---|---|---|
| Go no further than the old horizon | Timestamps went back by 24 s. | That was the bug. |
| Step to the keepers' time | One stolen certificate moves time for good, at the next power cut. | Rejected. `no-confirmation` in the model. |
| Wait for the keepers' time | Keepers that are a day fast stop service for a day. | Rejected on reading. |
| Step if one member's clock confirms it, or if most are behind their own log; else wait, if a minute is enough | Left: all members are slow by over a minute, and by less than the disks' age. | Chosen. |

At first the later of each keeper's two clocks counted here, as it does below the horizon. A restore under slow clocks then waited a needless minute (`TestBesideNamedKeepersThatRanOnSlowClocksKeepTheOrder`).
A keeper that has held its roll all along was not put back, so the horizon is a bound, and its time is not needed.

The outside check's `all-clocks`, on overloaded cores, then found a stall of 36 s. Every clock had been a day slow and was set right, and a pause came before the keepers' lead was measured again, which happens every 5 s.
So the keepers seemed far ahead, and the leader waited for the horizon. Now a keeper whose two clocks agree without the lead gets none, unless the group has lost its time or a roll (`TestClocksThatWereJustSetRightDoNotProlongAPause`).
A true lead looks the same only if that keeper was down for just as long as the lead, to the second. If the members do restart in those 5 s, or the keepers' clocks are set forward during an outage, the wait remains.

## Retiring a lead

A restore without a roll must begin above every earlier restore, so it adds the founding's lead, which an early backup can bring back. Release 0.3.0 did so for ever.
A fixed date would not do: a restore on the day before would bring the whole lead back. So every lead fades by 1 ms in 5 s, the founding's only after a month. A leader sheds a lead at least 50 times as fast.

A restore by the roll adds it too, since an earlier restore may have heard no keeper. Without a lead, right clocks cover that generation. With one, timestamps went back by 33 s in the simulator.

**The cost.** A group sheds nothing while its members run without a leader. If that lasts 14 hours, and disks or an earlier backup are then put back, the fading has used up a margin of 10 s.

## What cannot be mended

- **Disks from before the clocks were set right, or before they became fast.** Let the disks be saved under right clocks, the group leap an hour ahead at a later power cut, and the clocks be set right.
  Put back, the disks and clocks are bit for bit those of a plain power cut. Only a floor that is always an hour ahead would cover it, and then the next one would need two. Keepers that are not put back do cover it.
- **Two restores without a roll, the first from a backup with a lead that no founding gave.** The second backup knows nothing of it. `--off-by` asks the operator to add it, but takes that time [only once it has passed](bugs/slow-clock-backup-sends-time-back.md).

[The promises](../docs/promises.md#what-cannot-be-detected) now say so.
