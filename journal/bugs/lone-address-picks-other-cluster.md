# lone-address-picks-other-cluster: a gateway that reaches only another cluster takes it

**Status:** open.

**Found by** a model, when [router-cluster](router-cluster.md) was fixed.

**How it shows.** Another cluster has taken one of a gateway's addresses, and has no authority of its own. The gateway starts while
its own cluster is down or cut off. It takes the other's timestamps for as long as it lives. So do a relay, a new node and a command.

**Cause.** A process knows its cluster only by its addresses. It sees the same as after `meridian recover`, when one survivor
answers and the other addresses are dead, and it must start then.

**A fix** needs more than the client knows: the cluster's ID among its settings, or a cluster that remembers its former addresses.
[Choosing a cluster](../choosing-a-cluster.md) has the rules that were weighed.

**Test.** `TestAGatewayWhoseClusterIsDownTakesNoOther` in `internal/lab/checks/safety`, which is expected to fail.
