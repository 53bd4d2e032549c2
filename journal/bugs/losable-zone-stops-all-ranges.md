# losable-zone-stops-all-ranges: `status` says that any zone can be lost, and losing the large one stops every range for 10 s

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a zone is lost).

**How it showed.** The zones have 4, 1 and 1 storage nodes, and one member each. `status` says HEALTHY, and "any 1 zone". The large zone is switched off. No range takes a write for about 10.6 s, though each keeps two replicas. Service then returns by itself. 2 of 2 runs; control passed.

**Cause.** Read, and `node show` confirms the seats. Each survivor has four of its six notaries in the lost zone. `sizeFor` (`internal/seats/choose.go`) insists on five seats, where three could be spread. `judgeLoss` (`internal/api/health/zones.go`) ignores notaries.

**A fix, not yet tried.** No other zone or rack should hold most of a node's seats where that can be avoided. Otherwise `status` must not call it losable. Do not let a node serve without its notaries. safe-zone-holds-most-keepers has a different cause. See also rack-maintenance-stops-all-ranges.

**Test.** `TestLosableZoneStopsAllRanges`, which is marked as expected to fail.
