# forgotten-connections-stall-gateway: a firewall forgot a gateway's connections, and its timestamps stopped 15 s later

**Status:** fixed.

**How it showed.** A firewall dropped the packets of a gateway's open TCP connections, and let datagrams and new connections pass. Timestamps went on for 15 s, and then all stopped for 9.5 s.

**Cause.** A frontend ends a session 15 s after its last Check, though it still answers its datagrams. Those answers kept resetting the gateway's count of silent Checks, which began only then. All standbys died together.

**Fix.** A gateway [usually has no connection](../links-without-connections.md). Where it has one, it opens another beside it once a Check has had no answer for 5 s, or a probe none for 180 ms. Servers do the first too.

| the independent script | longest wait |
|---|---|
| 0.2.0 | 9.5 s |
| This client, with members of 0.2.0 | 13 ms |
| This release; the script is adapted to forget the UDP flows too, since it finds no connection to forget | 85 ms |

**Cost.** A connection that is only congested draws one more handshake, which a large fleet spreads over 8 s.

**Tests.** `TestALinkReplacesAConnectionThatWasForgotten`, `TestNoBrokenFlowStallsAGateway` and `TestGatewaysAreServedThroughEveryFaultOfSingleFlows`.
