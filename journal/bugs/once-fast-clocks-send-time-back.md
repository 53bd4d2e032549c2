# once-fast-clocks-send-time-back: old disks repeated timestamps long after the clocks were set right

**Status:** fixed. That holds only as far as [any evidence shows the time](../the-clocks-lead.md#what-cannot-be-mended).

**Found by** an independent check of the core at 917675b2, by a model.

**How it showed.** Three members had no roll. Two clocks were an hour fast during a power cut, and were then set right. All disks were saved later, and put back by 30 s. Timestamps went back by 27 s.
One member that was put back with its memory did the same, as in [lead-hides-put-back-member](lead-hides-put-back-member.md).

**Cause.** The group believed the fast majority, and stayed an hour ahead. Only a founding logged a lead, so the floor came from the right clocks, and was too low.

**Fix.** The leader logs any lead, by what most clocks say. [The first version](../the-clocks-lead.md#may-the-lead-rise) ignored the keepers' clocks, and an older storm caught it moving time ahead.

**Cost.** Slow clocks that are set right during an outage can move time ahead by up to an hour, unless most keepers' were right. Disks from before the clocks were set right are not covered, and the promise says so.

**Tests.** `TestLeadStorms` and `TestClocksThatWereOnceFastLeaveALoggedLead` in `groupsim`, with mutants, and `spec/lead.pml`.
