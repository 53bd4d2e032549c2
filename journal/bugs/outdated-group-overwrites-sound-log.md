# outdated-group-overwrites-sound-log: a group that knows its log to be outdated overwrites a sound one

**Status:** open.

**Found by** a trial of what an earlier fix had left out, by a model.

**What it takes.** Most members' disks are put back, so that the group stops with `log-outdated`. A member then starts on its newest disk while the others run.

**How it showed.** That member took the group's log in place of its own. A restore from its disk then lacked a confirmed hold. If it was left stopped, the restore had the hold.

**Cause.** A member that rejoins adopts the log of any leader that admits it (`mayAdopt`, internal/consensus/leadership/rejoin.go), and the outdated log has the later term.

**A fix, not yet tried.** A member keeps a log that has a later roll than an unproven one, and the operator is told whose that is. A guard in `mayAdopt` alone was considered, and is not enough: once two such members are back, they regroup on the log with the later term. So proposals must carry the mark, and spec/resume.pml must cover it. Until then, `status` says to stop all members first.

An independent check, by a model, found the same. It also saw that the markers of the outdated run brand the newest disks as stale, unless the machines are rebooted.

**Test.** `TestOutdatedGroupOverwritesSoundLog`, which is marked as expected to fail.
