# router-cluster: a gateway took routes from another cluster

**Status:** fixed.

**How it showed.** A member was retired, and a member of another cluster later got its address. A running
`client.Router` still asked that address, read the other cluster's data, and had writes acknowledged there.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A route named no cluster, and storage nodes accept a request that names none. The timestamp client,
a relay, a new storage node and the operator's commands had a related fault: given addresses of two clusters,
each took whichever answered first.

**Fix.** Every answer to a Router names its cluster in a header, and the Router takes routes and lists of
members from one cluster only. `Route.Cluster` lets a gateway pass that on to storage nodes. A call that a
member or relay forwards names its cluster too, since etcd's requests do not.

All five callers now choose their cluster in one way (`client/fastlane/cluster.go`). They take the one that
answers at most of their addresses. If no address contradicts it, they also take one that answers at fewer,
once the other addresses have failed or been silent for a second. Otherwise they wait, and say why.

**What failed.** We weighed always demanding a majority of the addresses. A gateway could then not start beside
a healthy cluster of which it reaches one frontend. So a process whose only live address belongs to another
cluster takes that cluster, as it would if that were the only address it was given. Separate certificate
authorities rule that out.

**Second reader.** All five callers were read against the vote. Seeds of an earlier build cast none, so
once they had been replaced, a Router refused every member for good. It now takes the cluster of a member
that such a seed has listed (`TestARouterOutlivesSeedsOfAnEarlierBuild` in `client`). The limits above
remain: another cluster is taken if it alone names itself while a process starts, and a Router believes
any earlier build.

**Cost.** A process starts up to a second later if half or more of its addresses hang. One whose addresses name
two clusters, neither at most of them, does not start. A Router sends one more request to each address when it
starts. The new header and gRPC metadata are optional: a Router still believes an earlier build, which names no
cluster. Nothing is added to a request for a timestamp.

**Tests.** `TestRouterTakesNoRouteFromAnotherCluster`, `TestRouterDoesNotStickToAnotherCluster` and
`TestNobodyWhoStartsAmongTwoClustersTakesTheFirstToAnswer` in `internal/lab/checks/safety`, and
`TestTheSeedsChooseTheCluster` in `client/fastlane`.
