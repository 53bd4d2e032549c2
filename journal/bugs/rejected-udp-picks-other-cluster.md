# rejected-udp-picks-other-cluster: a gateway whose datagrams bounced took another cluster

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A gateway had four addresses. Its own cluster answered at three, behind firewalls that rejected UDP, and
another cluster at the fourth. It took that one's timestamps within a few ms, and for as long as it lived.

**Cause.** A bounced Open made the link report its seed as failed, before it had tried TCP. With three seeds failed, the
fourth's vote was uncontested.

**Fix.** Failures and silence no longer count. A cluster must answer at most of the addresses, or name them as its own.
[Choosing a cluster](../choosing-a-cluster.md) has the options, the cost, and what remains.

**Test.** `TestTheChoiceDependsOnlyOnWhoIsAtTheSeeds` in `client/fastlane`. On real processes, none of 10 gateways now takes the
other cluster.
