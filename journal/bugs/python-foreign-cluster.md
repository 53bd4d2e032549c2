# python-foreign-cluster: the Python client took its timestamps from another cluster

**Status:** fixed.

**How it showed.** It was given three members and, first in its list, an address at which another cluster
answered. Of 500 of its timestamps, 396 were out of order with a second client's.

**Found by** a tester, on real processes.

**Cause.** It kept the cluster of the first Welcome. The fix of [router-cluster](router-cluster.md) had left
this example out.

**Fix.** It asks all its addresses first, and follows rule 7 of [the fast lane](../../docs/fast-lane.md).

**Second reader.** The first case now gives 0 of 500. The rule was compared with the Go client's. Both take
the other cluster if it alone answers at the start.

**Cost.** Its first request opens one more connection to each address, and waits for those that are silent.

**Tests.** `TestPythonTakesTheClusterThatMostOfItsAddressesName` in `internal/lab/checks/clienttest`
(`make python`).
