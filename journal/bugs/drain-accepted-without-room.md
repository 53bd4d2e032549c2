# drain-accepted-without-room: a drain that cannot fit is accepted, if two rules share the nodes

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action.

**How it showed.** Two rules require `disk=ssd`, with 6 MB each. The only spare ssd node holds 10 MB. An hdd node has plenty of room. The dry run says "fits". The drain moves one replica, and is still blocked after 45 s: "no node can take it". 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control, where one rule covers the same keys. `CheckDrain` (`internal/placement/planner/check.go`) lets `checkRoom` give each rule the nodes' whole capacity. Its check of free space then sums all nodes, even those that no rule allows.

**A fix, not yet tried.** Compare the leaving bytes with the free space of the nodes that may take them, and charge that space once across all rules. `checkRule` uses `checkRoom` in the same way, so `rule set` should have the same fault.

**Test.** `TestDrainAcceptedWithoutRoom`, which is marked as expected to fail.
