# revoke-skips-relays: `cert revoke --wait` said "in force everywhere", and had asked no relay

**Status:** fixed.

**Found by** a model's reading.

**Cause.** The command asked only the servers that can endorse a member. But a relay serves a revoked gateway until it hears of the revocation.

**Fix.** The leader also lists the relays in its roster, and they answer the same question. A relay may stop, or be the one that is revoked, and then never confirms. So the command stops waiting for a server that the leader no longer lists.

**Cost.** A relay that the leader does not hear is not asked, and the command's last line admits that. A relay of 0.2.0 cannot confirm, so `--wait` names it until it is upgraded or stopped, as it does a relay that the operator cannot reach. A leader of 0.2.0 lists no relay.

**Test.** `TestRevokeAsksTheRelaysThatRun`.
