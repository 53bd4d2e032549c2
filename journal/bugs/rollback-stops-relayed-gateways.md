# rollback-stops-relayed-gateways: after a revocation, a member of 0.1.0 stops gateways that reach only relays

**Status:** fixed. No member of 0.1.0 runs beside this release. It was a cost of the fix of [stolen-secret](stolen-secret.md), whose wrong timestamps were worse.

**How it showed.** Under TLS, with all processes new, an admin's certificate was revoked, and one member was then rolled back to 0.1.0.
A gateway that reached only a relay had got 324 timestamps in 8 s, and now got none, while `status` said HEALTHY. Without the revocation
it went on. So did a gateway that reached the members. No answer was wrong.

**Found by** a tester, on real processes.

**Cause.** The revocation renews the secret for proofs. A member of 0.1.0 knows only the first secret, and a gateway with a renewed
pass refuses its tags.

**Why it is not fixed.** The thief has the first secret too, so such a tag looks just like a forgery. Safety wins. Let those gateways
reach the members, or roll all members back and then restart the gateways.

**Tests.** A marked test showed the refusal in one process. It has gone with the direct upgrade from 0.1.0.
