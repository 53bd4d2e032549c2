# router-seed-reused: a `Router` failed for good once its seed's address had another certificate

**Status:** fixed.

**How it showed.** A Router's only seed was replaced, and a storage node started at that address. All of 1,817 lookups
then failed at once, although the Router knew three healthy members.

**Found by** a tester, on real processes.

**Cause.** A bad certificate at every seed was taken for a wrong configuration, also in a Router that had been
working. So was a 403 from any server.

**Fix.** Once the cluster has answered, those only fail that one address. A 403 that names the cluster is still final.

**Second reader.** The first case now passes on real processes: none of 2,284 lookups failed, through two pauses of the leader.

**Tests.** `TestARouterOutlivesWhateverTakesItsSeedsAddress` in `client`.
