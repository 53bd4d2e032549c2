# second-address-picks-other-cluster: a name's IPv6 address made a gateway take another cluster

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** As [rejected-udp-picks-other-cluster](rejected-udp-picks-other-cluster.md), with no firewall. Each member's name
also had an IPv6 address, at which nothing listened. 10 of 10 gateways took the other cluster.

**Cause.** The first Open went to that address, and its bounce counted as the failure of the seed.

**Fix.** Failures and silence no longer count. A cluster must answer at most of the addresses, or name them as its own.
[Choosing a cluster](../choosing-a-cluster.md) has the options, the cost, and what remains.

**Test.** `TestTheChoiceDependsOnlyOnWhoIsAtTheSeeds` in `client/fastlane`. On real processes, none of 10 gateways now takes the
other cluster.
