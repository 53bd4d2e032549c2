# namesake-members-pick-other-cluster: a stranger's names stood for the gateway's own members

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** Two clusters had the same names for their members, each in its own DNS, as two from `deploy/kubernetes` have. The
stranger had one of a gateway's three IP addresses, and was taken while the gateway's own members paused for 3 s.

**Cause.** The [choice of a cluster](../choosing-a-cluster.md) resolved the stranger's names in the gateway's DNS, so the silent members
counted for the stranger.

**Fix.** A cluster's names are resolved for it only if one of them also leads to the seed that gave them. Otherwise they count only as they
are spelled.

**Cost.** A process that reaches only a balancer or a translated address needs its silent addresses spelled as the cluster does. If the
gateway is given those very names, and one leads to the stranger, nothing tells the two apart.

**Test.** `TestNamesCountOnlyIfTheyAlsoLeadToTheSeedThatGaveThem`, with a mutant.
