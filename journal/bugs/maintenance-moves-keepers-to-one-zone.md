# maintenance-moves-keepers-to-one-zone: maintenance in one zone gives another most keepers, and its loss then stops timestamps

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action, and one fault. Zones a, b and c each have a member, and 1, 2 and 1 storage nodes. Zone a is in maintenance, but runs. Zone b is lost.

**How it showed.** `status` had said of b "CAN BE LOST yes". Timestamps stopped, and had not returned after 75 s. `maintenance end` got no answer. Without maintenance, timestamps outlast b. 2 of 2 runs; control passed.

**Cause.** `Publisher.keepers` in internal/roll/publisher.go drops a node in maintenance (`IsLeaving`), although it answers. `outlastingAnyPlace` in keepers.go then sees two zones, and leaves b two keepers of three. Read; the control agrees.

**A fix, not yet tried.** Keep a node in maintenance as a keeper while it answers, if the spread needs it. `status` must count keepers before it calls a zone losable. Replacing keepers without half of the former ones is unsafe. A drain sets `IsLeaving` too. See also safe-zone-holds-most-keepers.

**Test.** `TestMaintenanceMovesKeepersToOneZone`, which is marked as expected to fail.
