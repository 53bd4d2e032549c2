# dropped-udp-picks-other-cluster: a gateway took a near cluster for its own far one

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A gateway's own cluster answered at three of four addresses, 180 ms away, behind a firewall that dropped
UDP. The gateway took another cluster, which was nearby at the fourth.

**Cause.** The seeds had one second from the first answer. A link spends 0.7 s of that on Opens before it connects.

**Fix.** Failures and silence no longer count. A cluster must answer at most of the addresses, or name them as its own.
[Choosing a cluster](../choosing-a-cluster.md) has the options, the cost, and what remains.

**Test.** `TestTheChoiceDependsOnlyOnWhoIsAtTheSeeds` in `client/fastlane`. On real processes, none of 10 gateways now takes the
other cluster.
