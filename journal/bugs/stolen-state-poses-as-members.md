# stolen-state-poses-as-members: a gateway's key and state directory gave wrong timestamps

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model. A reading had suspected it, and the threat model admitted it.

**How it showed.** Gateways shared a certificate, and started from copies of one state directory. A thief with the key and a copy
stood on the path of one. It answered as all three members, and the gateway returned timestamps that others had already had.

**Cause.** A ticket's secret was all that authenticated a frontend, and the directory had that secret.

**Fix.** A frontend signs an X25519 key in its admissions. A gateway saves only tickets that have one, and binds them to a key of its
own that it never saves. [Bound tickets](../bound-tickets.md) has the options, the cost, and what remains.

**Tests.** `TestAStateDirectoryLetsNobodyPoseAsAFrontend`, `TestATicketThatIsNotBoundIsNeverSaved`,
`TestAFileOfTheReleaseBeforeBindingHasNoTicket` and `TestATicketIsBoundOnlyToAKeyThatItsFrontendHasSigned` in `internal/contactdesk`.
