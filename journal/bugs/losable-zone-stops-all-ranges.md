# losable-zone-stops-all-ranges: `status` says that any zone can be lost, and losing the large one stops every range for 10 s

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a zone is lost).

**How it showed.** The zones have 4, 1 and 1 storage nodes, and one member each. `status` says HEALTHY, and "any 1 zone". The large zone is switched off. No range takes a write for about 10.6 s, though each keeps two replicas. Service then returns by itself. 2 of 2 runs; control passed.

**Cause.** Read, and `node show` confirms the seats. Each survivor has four of its six notaries in the lost zone. `sizeFor` (`internal/seats/choose.go`) insists on five seats, where three could be spread. `judgeLoss` (`internal/api/health/zones.go`) ignores notaries.

**Fix.** A node takes three seats if five would leave most in another zone or rack, unless that place holds most of the replicas. `status` counts notaries. [four-quorums](../four-quorums.md) has the options.

**Cost.** Three seats allow for no notary with an old disk.

**Test.** `TestServiceOutlastsWhateverTheReplicasDoInEveryLayout`. On real processes and crowded cores, the scene's first write then took 1.5 s.
