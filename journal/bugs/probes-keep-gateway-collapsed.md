# probes-keep-gateway-collapsed: after an outage of 30 s, a gateway at 40% of its capacity never recovers while its load lasts

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** After an outage of 30 s, a gateway that runs at 40% of its capacity does not recover while its load goes on. A gateway on client/txn takes payments at a steady rate, each with a deadline of 30 s. Two members are killed, and started again 30 s later. The cluster is then HEALTHY, and serves other gateways at once. But this one commits next to nothing for as long as its ordinary load goes on: nearly every payment times out, some as ErrUndetermined.

**What it breaks.** Calls are to wait through a failover, and a restart may cost time, but this never ends. client/txn/successor.go also sets out to add no load to a node or gateway that is only busy.

**Cause** (proved with a client whose lateCall was an hour: that one works the same backlog off in about 12 s). target.watchForSuccessor in client/txn/successor.go gives EACH call that takes over 200 ms three goroutines, which send a KvGet to each other replica, and again every 200 ms. Nothing is shared between the calls to one node or range, and there is no budget. The backlog makes all calls late, so the gateway sends 5 to 10 probes for each real call, on the same connections. That takes its capacity below the rate of arrival, which keeps all calls late.

**Fix.** None has been tried in the product. A fix might share one prober among all late calls to a range or node, send no probe while the called node is answering other calls, and give probes a budget, as hedged lookups have. A bound on the calls under way would help too. Probes also start elections, so each range must keep one prober.

**Test.** `TestProbesKeepGatewayCollapsed`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
