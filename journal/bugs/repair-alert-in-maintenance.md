# repair-alert-in-maintenance: `MeridianRepairStalled` paged for planned maintenance

**Status:** fixed.

**Found by** a model. The metrics that the rule reads were then checked on real processes, with a node off for maintenance.

**How it showed.** A node that is off for over 45 minutes of maintenance leaves its ranges short of a replica, with nothing being copied. That is what
maintenance asks for, but the rule paged, and its runbook advised ending the maintenance.

**Cause.** The rule counted every degraded range.

**Fix.** It subtracts the ranges that wait for maintenance. Silencing it during any maintenance would have hidden the stalled repairs of other ranges.

**Cost.** While planning is paused, the waits are counted under the pause, so the alert still fires.

**Test.** "ranges that wait for maintenance are no stalled repair, and hide none" in `deploy/alerts_test.yml`, which `make alerts` runs.
