# data-above-new-cluster: a new cluster gave timestamps below its nodes' data

**Status:** fixed.

**Found by** a model that played an adopter, on the real programs.

**How it showed.** Nodes whose earlier oracle was 10 minutes ahead joined a new cluster. It gave timestamps below their data, and said HEALTHY.

**Cause.** `init` took no floor, and any node could join.

**Fix, cost and tests.** See [the decision](../moving-in.md).
