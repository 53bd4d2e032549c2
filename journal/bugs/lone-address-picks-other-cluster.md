# lone-address-picks-other-cluster: a gateway that reaches only another cluster takes it

**Status:** fixed.

**Found by** a model, when [router-cluster](router-cluster.md) was fixed.

**How it showed.** Another cluster had taken one of a gateway's addresses. The gateway started while its own cluster was down or
cut off, and took the other's timestamps for as long as it lived. So did a relay, a new node and a command.

**Cause.** A cluster that no address contradicted was chosen after a wait, so that a gateway could start with most seeds dead.

**Fix.** A silent address counts only for a cluster that names it as its own, now or formerly.
[Choosing a cluster](../choosing-a-cluster.md) has the options, and the cost.

**Tests.** `TestAGatewayWhoseClusterIsDownTakesNoOther` and `TestAGatewayStartsWhereMostAddressesAreItsClustersFormerOnes` in
`internal/lab/checks/safety`.
