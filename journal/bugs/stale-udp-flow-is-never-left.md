# stale-udp-flow-is-never-left: a member moved behind its address, and its callers kept to TCP for good

**Status:** fixed.

**How it showed.** A member moved to another host behind its Service address. Conntrack still sent its callers' datagrams to the old host, and `status` advised opening a port that was open.

**Cause.** A loop's socket for polls and a gateway's socket each kept one port for life, and their Pings kept the stale entry alive.

**Fix.** A server whose Pings get no answer sends one from a new socket every 2 s. Only if that is answered does it give its own socket another port, since that loses the replies that are on their way.
A gateway [opens a session from a new socket](../links-without-connections.md), and keeps that socket for this one frontend.

**Cost.** While UDP is really blocked, each such link opens a socket every 2 s. A gateway still keeps to TCP with a frontend of 0.2.0 whose flow is stale.

**Tests.** `TestAServerTakesAnotherPortOnlyIfThatHelps`, `TestServersLeaveTheirStaleFlowsOfDatagrams` and `TestAGatewayLeavesBadPathsAndStaleFlowsWithoutConnecting`.
