# relay-handshakes: gateways ask a relay for revocations every 22 s, for ever

**Status:** fixed.

**How it showed.** A real relay was given to 1,000 of the client's watchers for revocations. They opened 46
connections a second, which took 11% of a core of the relay, on a crowded machine. That is harmless. But 10,000
gateways would take a whole core, and twice that now that [Routers ask too](revoked-router.md).

**Found by** a second reader of [revoked-member](revoked-member.md).

**Cause.** A relay gives no list. The watcher closed the connection, and asked again after 15 to 30 s, in case a
member had taken the address.

**Fix.** At a relay the pause now doubles, up to between 8 and 16 minutes. That makes 32 times fewer connections.

**Cost.** If a member takes over a relay's address between two polls, its list is heard up to 16 minutes late. The
other members are heard as before.

**Tests.** `TestARelayIsSeldomAskedForTheList` in `client/revoked`.

**Second reader.** The change was read. Any other outcome of a poll resets the pause, and a thief with a relay's certificate gains only
the delay above, at an address that it already holds. Nothing was found.
