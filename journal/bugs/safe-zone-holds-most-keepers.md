# safe-zone-holds-most-keepers: `status` says that a zone can be lost, and its loss stops timestamps

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a zone is lost).

**How it showed.** Members are in east, west and far. East has three storage nodes and all replicas. West has five, which hold nothing. `status` says of west "CAN BE LOST yes". West is switched off. Writes fail from 27 s on, and still do at 75 s. `status` then says UNAVAILABLE. 2 of 2 runs; control passed.

**Cause.** Read, not proved. With storage in two zones, `outlastingAnyPlace` (`internal/roll/keepers.go`) leaves the larger one most of the keepers, if it is two or more ahead. The reserve needs west's member too. `judgeLoss` (`internal/api/health/zones.go`) counts only members and replicas.

**Fix.** Of two zones, the one that holds most of the replicas gets most of the keepers. `status` and `meridian_zone_needed` count keepers. [four-quorums](../four-quorums.md) has the options.

**Cost.** This cluster has five keepers in place of eight.

**Test.** `TestServiceOutlastsWhateverTheReplicasDoInEveryLayout`. On real processes, the scene's cluster then outlasted west.
