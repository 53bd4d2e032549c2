# forged-chain: a forged chain of certificates cost a member 150 handshakes

**Status:** fixed.

**How it showed.** A caller showed a certificate that nobody had signed, with 100 invented authorities of
its issuer's name. Refusing it cost a member 215 ms of processor time, against 1.4 ms for an ordinary
handshake. So five a second take a whole core.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The TLS library verified a chain of any length from the caller's end, and so tried the key of
each invented authority.

**Fix.** A server verifies a caller's chain itself, from the trusted end (`verifyClient` in
`internal/trust`). So it uses no key that an authority has not signed. A chain may have five
certificates.

**Second reader.** The check was read for a stolen certificate that poses as an authority, and for users
of the library's verified chains, which are now empty. Nothing was found.

**Cost.** A caller with more than four intermediate authorities is refused.

**Tests.** `TestAForgedChainCostsAMemberLittleMoreThanAHandshake` in `internal/trust`. It counts the
checks of signatures, by the allocations that they make.
