# drain-accepted-without-room: a drain that cannot fit is accepted, if two rules share the nodes

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action.

**How it showed.** Two rules require `disk=ssd`, with 6 MB each. The only spare ssd node holds 10 MB. An hdd node has plenty of room. The dry run says "fits". The drain moves one replica, and is still blocked after 45 s: "no node can take it". 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control, where one rule covers the same keys. `CheckDrain` (`internal/placement/planner/check.go`) lets `checkRoom` give each rule the nodes' whole capacity. Its check of free space then sums all nodes, even those that no rule allows.

**Fix.** The dry run sums up the ranges that have the same possible targets (`demand.go`), and shares the free space out among them by a maximum flow (`claim.go`). Repairs and other drains claim their part, so their only target cannot be drained either, even if it is empty. `rule set` shares out the capacity in the same way. The dry run of a removed node is refused.

**Cost.** The check treats bytes as divisible, apart from each demand's largest range. So a drain that fits to within a few ranges can still be blocked, as can one whose only targets are stand-ins. Beyond 256 demands, it ignores where a range's other replicas are.

**Tests.** `TestADrainChargesSharedRoomOnce`, the other tests in `placesim/dryrun_test.go`, and `TestTheShortfallIsThatOfTheWorstSetOfClaims`. On real processes, the scene no longer showed the bug.
