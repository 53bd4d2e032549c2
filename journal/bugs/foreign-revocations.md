# foreign-revocations: a cluster took over another cluster's revocations, for good

**Status:** fixed.

**How it showed.** Two clusters shared an authority, and one started a member at an address that the other had
retired. Its operator revoked some names. The first cluster's members stored those too, and shut out their own
storage nodes and gateway of the same names, also after a restart.

**Found by** a tester, on real processes.

**Cause.** Every process polls its seeds for revocations as long as it lives, and the answer named no cluster.
The fix of [router-cluster](router-cluster.md) had left this caller out.

**Fix.** The answer names its cluster. Members, storage nodes, relays, `Client` and `Router` drop the list and the
addresses of an answer that names another (`client/revoked/home.go`). They do so for good once their own cluster
is on their disk, or they have chosen it and it has been named by two holders or at most seeds. Until then
they obey what they hear, but store nothing and pass nothing on.

**What failed.** We weighed simply comparing with the cluster that a process has chosen. A revoked member that
answers first could then name an invented cluster, and a new gateway would never again hear the honest ones.

**Cost.** The answer has a new, optional field. A gateway or a relay that hears its cluster under two names, but not
at most of its seeds, may start up to 2 s later. These limits remain, and separate authorities rule them out:

- Release 0.1.0 names no cluster and must be heard during an upgrade, so another cluster that runs it is still
  believed. A member that runs it still takes any list, and passes it on.
- A gateway or a relay that has only ever heard one of its members, at half of its seeds or fewer, obeys the other
  cluster until it hears a second. It cannot tell that member from a thief.
- Revocations that were taken over before the fix stay. Issue certificates under new names.

**Second reader.** The first case now passes on real processes. A member that restarts or reboots alone still names
its cluster, and so is heard. No thief was run. Reading found one way to hide a revocation, which also needs a
shared authority: if a gateway starts while only the thief answers, the thief can name the other cluster and list
two of its members. The gateway is then of that cluster, and drops the honest lists until it restarts.
That is now fixed: [thief-names-cluster](thief-names-cluster.md).

**Tests.** `TestNobodyTakesAnotherClustersRevocations` in `internal/lab/checks/safety`. In `client/revoked`,
`TestAnotherClustersListIsNeverFinal`, `TestAThiefHidesNothingByNamingAnotherCluster`.
