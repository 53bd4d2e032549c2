# drain-refused-beside-silent-zone: under `--zones`, a silent zone makes drains in other zones fail

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a zone is lost), and an operator's action.

**How it showed.** The rule is `--zones east=1,west=1,far=1`, with two nodes in each zone. Far is switched off. The drain of a node of east exits 4: "needs 1 nodes for its replicas in the silent zone far". East's other node has room, and nothing would go to far. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the message. `CheckDrain` (`internal/placement/planner/check.go`) has `checkRoom` place the whole rule afresh, on the nodes that are heard now.

**A fix, not yet tried.** Ask only whether the replicas that leave have somewhere to go. Replicas that await a zone keep their places. Do not count silent nodes as targets. By reading, `--spread zone` is refused in the same way, and so is a drain beside another zone that is over 85% full.

**Test.** `TestDrainRefusedBesideSilentZone`, which is marked as expected to fail.
