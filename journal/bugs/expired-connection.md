# expired-connection: an open connection outlasts its certificate's expiry

**Status:** fixed.

**How it showed.** On real processes, with certificates that lasted 15 s. After the expiry, a member, a relay
and a storage node all kept a gateway's connections, and its fast lane sessions went on getting timestamps.
A gateway also went on taking timestamps from a member whose certificate had expired. So a thief that stayed
connected lost nothing when its certificate ran out.

**Found by** the review of 0.1.0, as a lead.

**Cause.** TLS checks the expiry only in the handshake.

**Fix.** Every connection that a revocation would close now has a timer too, at the end that checked the
certificate. So have the polls for revocations. The timer is set from the wall clock at the handshake, and runs
on the steady clock, so a wall clock that leaps later cuts nobody off.

**Cost.** A process whose certificate was not renewed is now cut off when that expires, and not at its next
connection. After a renewal, each connection of the old certificate is closed once, which fails the calls that are
under way on it. That happens at random moments in the last 10 minutes, or in the last tenth of a shorter
life. A connection that was made while the wall clock was behind outlasts the expiry by as much. Only the
holder's own certificate counts, and not an authority's. A stock client does not leave an expired server.

**Tests.** `TestACallerLosesItsConnectionsWhenItsCertificateExpires` and
`TestCallersLeaveAServerWhoseCertificateExpires` in `internal/lab/checks/safety`.

**Second reader.** Three members, a relay, three storage nodes and a gateway ran for 80 s with certificates that lasted 20 s, and
were renewed every 6 s. There was no election of a member. None of 37,000 requests for timestamps and routes failed, and the longest
gap was 273 ms. One of 6,782 writes, which were not retried, failed as its connection closed. A stepped clock was only
read for: TLS takes the machine's real clock, which a test cannot step.
