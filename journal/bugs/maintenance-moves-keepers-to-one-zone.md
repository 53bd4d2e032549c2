# maintenance-moves-keepers-to-one-zone: maintenance in one zone gives another most keepers, and its loss then stops timestamps

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action, and one fault. Zones a, b and c each have a member, and 1, 2 and 1 storage nodes. Zone a is in maintenance, but runs. Zone b is lost.

**How it showed.** `status` had said of b "CAN BE LOST yes". Timestamps stopped, and had not returned after 75 s. `maintenance end` got no answer. Without maintenance, timestamps outlast b. 2 of 2 runs; control passed.

**Cause.** `Publisher.keepers` in internal/roll/publisher.go drops a node in maintenance (`IsLeaving`), although it answers. `outlastingAnyPlace` in keepers.go then sees two zones, and leaves b two keepers of three. Read; the control agrees.

**Fix.** One node in maintenance stays a keeper while it answers, if the others would need some zone or rack without it. `status` counts keepers. [four-quorums](../four-quorums.md) has the options.
A draining node is still dropped, since its replicas leave as well.

**Cost.** Once that node is stopped, the roll has one silent keeper for 10 to 15 s.

**Test.** `TestServiceOutlastsMaintenanceOfAnyPlaceInEveryLayout`. The scene passed on real processes.
