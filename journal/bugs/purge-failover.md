# purge-failover: after a purge, a new leader gave out the cluster's first route

**Status:** fixed.

**How it showed.** In the independent check, the leader changed after `range purge --all`, and before any range had reported. For 2 s every lookup gave one range for all keys, on node 1. No wrong data was seen.

**Cause.** A leader whose map was empty loaded the first range from the log.

**Fix.** Only a new cluster is given that route, since the commit "placement: give the first range's route only to a new cluster". The check's scenario `purge-failover` failed before it.
