# losable-rack-stops-cluster: `status` says that any rack can be lost, and losing one stops the whole cluster

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a rack is lost, with one member).

**How it showed.** Three racks have 4, 1 and 1 storage nodes. One small rack is in a second zone. `status` says HEALTHY, and "any 1 rack that holds at most 1 member". The large rack dies. The range keeps two replicas, but no write succeeds in the 65 s that were tried. Timestamps stop too. In one zone, the same loss costs about 12 s. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. `outlastingAnyPlace` (`internal/roll/keepers.go`) balances racks only if there is one zone. So this rack has four of six keepers, and most notaries, which then cannot be replaced. `Survives.Rack` (`internal/api/health/overview.go`) counts neither.

**Fix.** Each of three or more racks gets under half of the keepers, in however many zones they are, and no other rack gets most of a node's seats. `status` counts both. [four-quorums](../four-quorums.md) has the options.

**Cost.** This cluster has three keepers, and the nodes of its small racks have three seats.

**Test.** `TestServiceOutlastsWhateverTheReplicasDoInEveryLayout`. On real processes, every write of the scene then succeeded.
