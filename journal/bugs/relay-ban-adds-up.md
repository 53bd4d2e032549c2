# relay-ban-adds-up: after several recoveries a gateway shuns an honest relay for minutes

**Status:** fixed.

**How it showed.** Under TLS, the group was restored or recovered five times in three minutes. A gateway
that reached only one relay then got no timestamp for over a minute, although the relay served others.

**Found by** a second reader, with
`meridian-lab torture --seed 4 --stores 4 --relays 1 --faults recover,restore,stays-dead`.

**Cause.** After each recovery the client refuses one answer of each relay, because its pass is old. That
counted like a forgery, and each ban lasts four times as long as the last (`client/verify.go`).

**Fix.** Once a member has given the client a pass of a later generation, the bans for an old pass no longer
count towards the next. A relay that only claims a recovery gains nothing.

**Cost.** None.

**Second reader.** Read only. A relay that lies about a recovery is forgiven once for each real one, and
its answers are still checked. Nothing was changed.

**Tests.** `TestARecoveryForgivesOnlyTheRelaysThatToldOfIt` in `client`, and the run above.
