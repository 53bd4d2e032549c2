# scatter-not-kept-even: after a node's restart, scattered ranges are neither dealt again nor balanced

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** 60 new ranges are scattered with PD's ScatterRegion, and each of three storage nodes leads 20. One node is then restarted as the manual says, under maintenance. Afterwards it leads none of the 60, and it stays so: nothing deals them again, balancing may not touch them, and a second ScatterRegion reports success and moves nothing. Ranges that were never scattered are even again within seconds, so a scatter leaves its ranges worse off than no scatter would. Release 0.2.0 evens them again. By reading, a node that joins gets none either.

**What it breaks.** "ScatterRegion deals a group's regions out evenly, and keeps them so for 35 minutes, or until the leader changes" (docs/pd-compatibility.md).

**Cause** (read). Dealer.deal (planner/dealing.go) passes over a scatter for good once `placed` has reached its length, and dealing.mayMove is false of placed ranges. But Dealer.keeps stays true of them, so mayBalance (pin.go) keeps balancing away, and Dealer.Scatter (deal.go) returns at once. Each further range that is named for the group renews the 35 minutes for all of them.

**Fix.** None has been tried in the product. One idea is to go on dealing a placed scatter every searchCooldown, as a span of `range spread` is, without showing that in GetOperator.

**Test.** `TestScatterNotKeptEven`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
