# drain-accepted-amid-move: a drain that leaves too few racks is accepted while the node's ranges are moving

**Status:** fixed.

**Found by** an independent attempt to break the fixes of placement, by a model.

**How it showed.** With three racks under `--spread rack`, the drain of one rack's only node was accepted during a move within another rack. It then stayed blocked.

**Cause.** The dry run, as 7e223179 rewrote it, counted both a move's target and its leaver as staying, so the range seemed to lack nothing.

**Fix.** The dry run leaves out the replica that the move will drop.

**Tests.** `TestAMoveUnderWayDoesNotHelpADrain`.
