# relay-as-gateway: a stolen relay certificate caused a handover from one host

**Status:** fixed.

**How it showed.** On real processes. The thief reported a load, opened a gateway's session with each member, and fell silent on
the leader's. After 8 s the leader handed over. That took a cluster in which no honest gateway had a session, as when all clients
are stock clients.

**Found by** a tester, who [tried the threat model](../runs/threat-model.md).

**Cause.** Any certificate may take timestamps, and every session that was no frontend's counted as a gateway's, whatever its
role. The limit on a relay's weight covers only its reports.

**Fix.** Sessions under a `relay` or a `store` certificate count neither as silent gateways nor as heard ones.

**Cost.** None.

**Tests.** `TestARelayCannotCauseAHandoverByPosingAsASilentGateway` in `internal/lab/checks/safety`.

**Second reader.** On real processes under TLS, the same silent session under a `gateway` certificate still causes the handover.
Honest relays and storage nodes open no gateway's session, and without TLS every session counts as before. Nothing was found.
