# short-lived-certificates-block-restarts: with certificates of 7 days, the cluster was DEGRADED for good

**Status:** fixed.

**How it showed.** Members had new certificates of 7 days. `status --strict` never passed, so a
rolling restart that waits for it would wait for ever, and the alert would always fire.

**Cause.** The warning began a fixed 14 days before the end.

**Fix.** It begins 14 days before, or with a quarter of the lifetime left if that is less. Issuers
that renew by themselves commonly do so with a half or a third left. Each link of a chain is judged
by its own lifetime, so an old authority still gives two weeks' notice above certificates of an hour.
The leader looks at a certificate again when it falls due, or it would warn of one that has been renewed.

**Test.** `TestARenewalFallsDueByTheLifetimeOfEachLink` in `internal/trust`, and the alert's own.
`TestFromNothingToASecuredClusterAndANewCertificate` had expected the warning for new certificates of two days.
It now expects none for those, and the same warning for ones with four hours left.
