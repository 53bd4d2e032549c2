# kit-growing-range-never-repaired: with `nodekit`, a range that grows during its copy is never repaired

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Four nodes run the example engine, unchanged, and one of a range's three replicas is lost. Within the budget its copy takes about 80 s. Meanwhile a gateway adds keys to the range, as to the end of a ledger. The copy stops before its end and is dropped, and no other is let begin. The range stayed at two replicas for the 7 minutes that were watched, while `meridian moves` said that it was copying. Without the writes it is repaired in one go. The range must grow by a sixteenth and 1 MB, 30 s before the copy would end. Sizes and rates are scaled down here, to suit the example.

**What it breaks.** P6, "repair finishes", which docs/writing-a-node.md gives to nodes on the kit. "A copy counts with the size that its range last reported, and later writes are not counted", and "a copy that makes progress has no deadline" (docs/promises.md).

**Cause** (proved: a copy of the kit that tests no size in a renewal passes). nodekit's tracker.obey (session.go) tests ExceedsCopyLimits against the live Range.Bytes before it looks whether the command only renews a running copy's grant. The planner's copyStep renews with the first reservation, which it raises only before the learner is added. So every renewal is refused, and the grant lapses. meridian-store compares only its declared size, which real writes do not change. extensions.proto (copy_bytes) tells every other node to do as the kit does.

**Fix.** None has been tried in the product. One idea is to test the size only for a copy that has yet to begin, and say so in extensions.proto. Or have the planner send no limit with a renewal.

**Test.** `TestKitGrowingRangeNeverRepaired`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
