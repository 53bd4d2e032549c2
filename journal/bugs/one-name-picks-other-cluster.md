# one-name-picks-other-cluster: one stale record behind a name gives some gateways another cluster

**Status:** open.

**Found by** an independent check of the fixes, by a model.

**How it showed.** A gateway was given one name, with a record for each of its three members and a fourth, left over, that led to another cluster. All four answered.
About a third of such gateways took the other cluster, and got lower timestamps. The same four, given as IP addresses, always chose rightly. It breaks P1.

**Cause** (read; the control agrees). `fastlane.ClusterChoice` has one vote for each string of the list. With one name, the first server that answers is a majority.

**Fix.** None has been tried yet. Each record of a name could be a seed with a vote. A host with an IPv4 and an IPv6 address must then count once, or
[an unused address](second-address-picks-other-cluster.md) would cost it its majority. A balancer that hides a stranger cannot be seen through at all.

**Test.** `TestOneNamePicksOtherCluster`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
