# plan-outlasts-restore: `range recover` went on after a restore, and emptied keys that its plan had kept

**Status:** fixed.

**How it showed.** While the command waited, the coordinator was restored from a backup that was older than the
survivor, which was rebooting. The command gave that node up for good. With `--accept-total-loss`, which another span
needed, it rebuilt the survivor's keys from nothing, and said so only afterwards. That breaks P4.

**Found by** a second reader of [rebuild-unnamed-node](rebuild-unnamed-node.md), on real processes.

**Cause.** The command repeats its request through any change of leader, and each attempt plans afresh. A new
generation may have forgotten nodes, and an attempt gives up all those.

**Fix.** The plan names its generation, and a leader of another refuses to carry it out. The command then stops, and
says to start all nodes that are not lost. It also passes `--accept-total-loss` on only if the plan needed it.

**Cost.** The command must be run again after a restore or a recovery, or if a member of release 0.1.0 takes over
meanwhile. The request and the answer have one more optional key. A command or a leader of that release is not protected.

**Tests.** `TestAPlanFromBeforeARestoreGivesUpNoForgottenSurvivor` in `internal/lab/checks/safety`.

**Second reader.** Nothing was found. No generation is 0, so every plan of this release is checked. The test
passed five times, and the command of 0.1.0 reads the new answer. Within one generation, the consent to a total
loss still covered all spans, and not only those of the plan: [consent-beyond-plan](consent-beyond-plan.md).
