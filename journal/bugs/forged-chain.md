# forged-chain: a forged chain of certificates costs a member 150 handshakes

**Status:** open.

**How it showed.** A caller showed a certificate that nobody had signed, with 100 invented authorities of
its issuer's name. Refusing it cost a member 215 ms of processor time, against 1.4 ms for an ordinary
handshake. So five a second take a whole core.

**Cause.** `ServerTLS` in `internal/trust/identity.go` lets the TLS library verify a chain of any length,
and that tries the key of each authority.

**What may fix it.** Refuse a chain of more than a few certificates before any signature is checked.

**Tests.** `TestAForgedChainCostsAMemberLittleMoreThanAHandshake` in
`internal/trust/forged_chain_test.go` is marked as expected to fail. It counts the checks of signatures,
by the allocations that they make.
