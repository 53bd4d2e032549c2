# drain-refused-beside-silent-zone: under `--zones`, a silent zone makes drains in other zones fail

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a zone is lost), and an operator's action.

**How it showed.** The rule is `--zones east=1,west=1,far=1`, with two nodes in each zone. Far is switched off. The drain of a node of east exits 4: "needs 1 nodes for its replicas in the silent zone far". East's other node has room, and nothing would go to far. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the message. `CheckDrain` (`internal/placement/planner/check.go`) has `checkRoom` place the whole rule afresh, on the nodes that are heard now.

**Fix.** The dry run asks only where the replicas that must move can go (`demand.go`). Those that keep their places ask for nothing, and silent nodes are no targets.

**Cost.** The dry run visits each range of the nodes that are leaving or dead, under the range map's lock. For a rack of 20 nodes among 4 million ranges that takes 0.25 s (`BenchmarkTheDryRunOfARacksDrain`, one run on a busy machine). The first version, whose keys held labels as strings, took 0.43 s.

**Tests.** `TestADrainWithinAZoneDoesNotDependOnAnother`. On real processes, the scene no longer showed the bug.
