# kit-growing-range-never-repaired: with `nodekit`, a range that grew during its copy was never repaired

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Four nodes run the example engine, unchanged, and one of a range's three replicas is lost. Within the budget its copy takes about 80 s. Meanwhile a gateway adds keys to the range, as to the end of a ledger. The copy stops before its end and is dropped, and no other is let begin. The range stayed at two replicas for the 7 minutes that were watched, while `meridian moves` said that it was copying. Without the writes it is repaired in one go. The range must grow by a sixteenth and 1 MB, 30 s before the copy would end. Sizes and rates are scaled down here, to suit the example.

**What it breaks.** P6, "repair finishes", which docs/writing-a-node.md gives to nodes on the kit. "A copy counts with the size that its range last reported, and later writes are not counted", and "a copy that makes progress has no deadline" (docs/promises.md).

**Cause** (proved: a copy of the kit that tests no size in a renewal passes). nodekit's tracker.obey (session.go) tests ExceedsCopyLimits against the live Range.Bytes before it looks whether the command only renews a running copy's grant. The planner's copyStep renews with the first reservation, which it raises only before the learner is added. So every renewal is refused, and the grant lapses. meridian-store compares only its declared size, which real writes do not change. extensions.proto (copy_bytes) tells every other node to do as the kit does.

**Fix.** The size counts only in a command that adds the learner, and extensions.proto says so. The term still counts in every one. To excuse only a running copy would not have been enough: the planner reserves no more once the learner is added, so a copy that had to begin again would get no grant.

**Cost.** A copy that begins again may be larger than its reservation of bytes in flight. It keeps to its rate. A node that was written from the old text of extensions.proto keeps the bug.

**Test.** `TestARangeThatGrowsKeepsItsGrant` in `nodekit`. On real processes, the case above was repaired after 84 s, and after 82 s without the writes.
