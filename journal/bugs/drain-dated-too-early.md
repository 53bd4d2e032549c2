# drain-dated-too-early: a drain that began just after another node's death waited for that node

**Status:** fixed.

**How it showed.** `TestDrainBegunJustAfterAnotherNodeDied` failed on one fresh seed of 12, and then on its fixed seed 31 after an unrelated change. The drain waited 5 minutes for the dead node.

**Cause.** A drain does not wait for a node that was last heard before it began. But the command's own questions make the planner survey the nodes between two rounds, at the earlier round's time.
The drain was dated then, and so before the dead node's last heartbeat.

**Fix.** A drain is dated no earlier than the latest heartbeat of any node.

**Cost.** One pass over the nodes for each node whose drain begins.

**Tests.** `TestADrainBeginsAfterEveryHeartbeatThatCameBeforeIt`, and that scene on seed 31.
