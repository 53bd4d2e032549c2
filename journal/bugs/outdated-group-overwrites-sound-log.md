# outdated-group-overwrites-sound-log: a group that knows its log to be outdated overwrites a sound one

**Status:** fixed.

**Found by** a trial of what an earlier fix had left out, by a model.

**What it takes.** Most members' disks are put back, so that the group stops with `log-outdated`. A member then starts on its newest disk while the others run.

**How it showed.** That member took the group's log in place of its own. A restore from its disk then lacked a confirmed hold. If it was left stopped, the restore had the hold.

**Cause.** The outdated log has the later term. So an admission, a snapshot, a regrouping and a recovery all preferred it.

**Fix.** Logs are also compared by their rolls, since an unproven one publishes none (`leadership/lostrolls.go`). A regrouping or a recovery passes over a log that lacks a roll which another has committed.
A member refuses such a state while it is unproven, and asks the others to resign. So one sound disk now mends the group, with no reboot and no command.

| other options | why not |
|---|---|
| A guard in `mayAdopt` alone | The next regrouping would still take the later term. |
| Going by the mark `IsOutdated` | While the keepers are away, the log is only unproven, and would overwrite the disk all the same. |
| Comparing the rolls' serial numbers | They begin again if a cluster loses all its keepers. |

**Cost.** A change that was made in the outdated log is dropped. Its command had said that it could not be saved. A disk that has a lost change, but no later roll, is still overwritten.

An independent check, by a model, found the same bug.

**Tests.** The three in `groupsim/sound_log_test.go`, a mutant, and `resume/old-adoption` in Spin. The scene passed 4 of 4 runs.
