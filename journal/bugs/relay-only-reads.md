# relay-only-reads: `txnkv` behind a relay worked for two minutes, and then its reads failed

**Status:** fixed.

**How it showed.** A client reached a relay and the storage nodes, but no member. After about 120 s every read failed
with "start timestamp may fall behind safe point".

**Found by** a tester, on real processes.

**Cause.** `client-go` reads the GC safe point with etcd's client, which replaces its addresses with the list of members
every 30 s. The relay passed that list on, and was not in it.

**Fix.** A relay adds itself to the list that it gives a gateway.

**Tests.** `TestEtcdsClientKeepsTheRelayThatItAsks` in `internal/lab/checks/drill`.

**Second reader.** The first case passes on real processes. By reading, a relay lists only the address that its caller has dialled, so
nobody is sent to a relay that it did not already use.
