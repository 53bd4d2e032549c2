# drain-stalls-at-end-of-cut-link: a drain can stall if a hard spread leaves only nodes that a cut link parts

**Status:** open.

**Found by** `TestRandomOrders`, in one seed of 600. It has not been tried on real processes.

**How it showed.** Five nodes of nine were drained under `--spread rack`, and the link between two of the others was cut. After an hour, four ranges still had
replicas on draining nodes. No data was lost, and the counts showed the ranges.

**Cause.** Read, not proved. The ranges were led from one end of the link. In two, the replica at the other end counted as lost, its repair had no target, and `diagnose`
put that repair before the drain, which had one. In a third, a copy to the other end was neither finished nor given up. Only draining nodes could have sent it.

**A fix, not yet tried.** Go on with the drain if a repair has no target, and find out why that copy outlasts its deadline.

**Test.** `TestADrainEndsThoughItsRangesAreLedFromOneEndOfACutLink`, which is marked as expected to fail.
