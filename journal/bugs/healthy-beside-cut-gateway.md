# healthy-beside-cut-gateway: a gateway's reads kept failing, and `status` said HEALTHY

**Status:** fixed.

**Found by** an independent study of wrong answers, by a model, on the real programs.

**How it showed.** A gateway was cut from one of three storage nodes. Of its 96 reads, 48 failed, and `status` said that all keys are served.

**Cause.** `status` judged by what servers see, and no server sees the link between a gateway and a storage node.

**Fix.** A gateway [reports](../gateway-reports.md) each node that has lost at least three of its calls in a row, over at least 8 s. `status` raises `gateway-calls-fail`, and names both, if
those 8 s lie within the time for which the leader has heard that node without a break or a restart. One answer ends the streak, and so do 10 s without a lost call.

| option | why not |
|---|---|
| Warn of any node that a gateway names, if it is up now | A gateway calls a dead node for as long as its range has no majority, and may never call it after its return. Each such restart would be blamed on a link for over 10 s. |
| The same, but only once the node has been heard for a fixed time | That must be over 20 s, and follows each change of leader too. We added the age of the last lost call to the report instead. |
| The gateway tells any storage node, whose heartbeat passes it on (the study's proposal) | It needs a new call in every kind of node, and a second report for the waits. |
| Servers probe the gateways' hosts | A probe from the coordinator does not cross the link that is cut. |

**Cost.** A stolen gateway certificate can cause a false warning, which names that certificate.

**What it does not see.** A link that is only slow, or loses only large calls while small ones are answered. A gateway that calls the node less often than every 10 s. Clients other than
`client/txn`, unless they call `Client.NoteCall`. TiKV, whose restarts the leader cannot tell. For about 10 s after a change of leader, the warning is gone, since the new leader has not heard any node for long enough.

**Tests.** `TestStatusNamesAGatewayWhoseCallsToANodeKeepFailing`, `TestStatusBlamesNoLinkForANodeThatWasDown`, `TestFailedCallsAreBlamedOnALinkOnlyWhileTheNodeWasHeard`,
`TestANodeIsReportedOnlyWhileItsCallsKeepFailing`, and the mutants of the first and the third.
