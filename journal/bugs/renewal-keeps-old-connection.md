# renewal-keeps-old-connection: lookups that need a connection failed for seconds after a renewal

**Status:** fixed.

**Found by** [a model, on the real programs](../runs/breaking-tickets.md). No release has it.

**How it showed.** All members' certificates were renewed. Lookups of long keys or long routes then took up to 9 s, and short ones waited behind them. The client of 0.2.0 beside them took 0.6 s.

**Cause.** The link opened a session with a ticket of the new certificate, and kept the connection that it had made under the old one. A call refuses a connection whose
certificate is not its session's, and no other was made until that one had been idle for long enough.

**Fix.** A new ticketed session ends a connection of another certificate. In three renewals no lookup then took over 0.6 s, while 67 of an unfixed gateway beside it took over 2.5 s.

**Cost.** One handshake, which was due anyway.

**Test.** `TestALinkDropsTheConnectionOfAFormerCertificate`, with a mutant.
