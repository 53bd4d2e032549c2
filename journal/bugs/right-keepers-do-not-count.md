# right-keepers-do-not-count: old disks repeated timestamps although every keeper's clock was right

**Status:** fixed. That does not hold if every member's clock is slow by over a minute, and by less than the disks' age. [That looks like keepers that lie](../the-clocks-lead.md#right-keepers-slow-members).

**Found by** an independent check of the core at 917675b2, by a model.

**How it showed.** The disks of three members and three keepers were put back by 60 s. Two members' clocks were 2 minutes slow. Timestamps went back by 24 s.

**Cause.** The keepers' time counted only below the horizon of their roll, which was old too.

**Fix.** A group that has lost its time also takes the keepers' beyond the horizon, if one member's clock confirms it, or if most are behind their own log. Otherwise it waits for that time, if a minute is enough.
The first version also counted how long a keeper had held its roll, and made a restore wait needlessly.

**Cost.** If most keepers' clocks are fast by up to a minute, service resumes that much later after a power cut. If most keepers' are fast and a member's is wrong too, time can move ahead.

**Tests.** `TestLeadStorms`, `TestRightKeepersMakeUpForSlowMembers` and `TestFastKeepersNeitherMoveTimeNorStopIt` in `groupsim`, with mutants, and `spec/lead.pml`.
