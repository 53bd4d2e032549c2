# http-foreign-cluster: PD's HTTP client, given only its own member, was answered by another cluster

**Status:** fixed. For clients that are not steered, see [stock-reused-address](stock-reused-address.md).

**How it showed.** The client was steered to a relay, without TLS. That relay was killed, and one of another cluster started at its address.
`GetStores` then listed the other cluster's storage nodes. By reading, commands went there too, for up to a minute.

**Found** on real processes, as a sibling of a tester's [etcd-foreign-cluster](etcd-foreign-cluster.md).

**Cause.** That client sends its requests to the URL that steering has named. They name no cluster, and it checks none in the answers.

**Fix.** That URL now has the cluster as its user name, as in `HTTP://cluster-7@host:2379`. Go's HTTP client sends it with each request, and
PD's gRPC client dials only the host. A member or relay of another cluster answers 503, at which the client looks for another frontend.
A relay keeps the name when it redirects to the leader.

**Cost.** A program that cuts an address out of `GetLeaderURL` must parse it as a URL. A server of release 0.1.0 ignores the name, and
an upgrade [fails a call at most clients](upgrade-url-switch.md).

**Tests.** `TestPDsHTTPClientUsesNoOtherClusterAtARelaysAddress` in `internal/lab/checks/safety`.

**Second reader.** In five rolling upgrades from 0.1.0 under 12 of PD's clients, 8 to 10 calls for a timestamp failed in each, and 0 to 2 without the user name.
No timestamp was wrong, and no client stuck. TLS and IPv6 worked, and the test fails without the name. `client-go` was read, and not run.
