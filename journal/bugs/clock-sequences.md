# clock-sequences: old disks repeated timestamps although most clocks were right

**Status:** fixed, as far as [any evidence shows the time](../the-clocks-lead.md#what-cannot-be-mended).

**Found by** an independent check of 917675b2, by a model, in the simulator. Both sequences then showed on that release's processes.

**How it showed.**

1. Two of three clocks were an hour fast during a power cut, and were set right. All disks were saved later, and put back by 30 s. Timestamps went back by 27 s.
2. The disks of three members and three keepers were put back by 60 s. Two members' clocks were 2 minutes slow, and every keeper's was right. Timestamps went back by 24 s.

**Cause.** Only a founding logged a lead. And the keepers' time counted only below the horizon of their roll, which was old too.

**Fix.** The leader logs any lead. A group that has lost its time also takes the keepers' beyond the horizon, if one member's clock confirms it, or if most are behind their own log.
Otherwise it waits for that time, if a minute is enough. [The options](../the-clocks-lead.md) include two first versions that older tests caught.

**Cost.** If most keepers' clocks are fast by up to a minute, service resumes that much later after a power cut. If most keepers' are fast and a member's is wrong too, time can move ahead.
Slow clocks that are set right during an outage can move it by up to an hour. The promise now names its conditions.

**Tests.** `TestLeadStorms`, `TestClocksThatWereOnceFastLeaveALoggedLead`, `TestRightKeepersMakeUpForSlowMembers` and `TestFastKeepersNeitherMoveTimeNorStopIt` in `groupsim`, with mutants, and `spec/lead.pml`.
