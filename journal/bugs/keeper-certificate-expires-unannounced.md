# keeper-certificate-expires-unannounced: `status` never warned of a keeper's certificate

**Status:** fixed. An independent check of 917675b2, by a model, found it.

**How it showed.** Three keepers' certificates ended together. `status` said HEALTHY until then, and a member's reboot afterwards stopped timestamps.

**Cause.** The leader looked only at the certificates of nodes that had listed their ranges.

**Fix.** It looks at that of every keeper which it hears, also one of 0.3.0.

**Cost.** One handshake with each keeper in 10 minutes.

**Test.** `TestStatusWarnsOfAKeepersCertificate`.
