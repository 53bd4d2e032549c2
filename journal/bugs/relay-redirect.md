# relay-redirect: a relay's redirect passed for a member's answer

**Status:** fixed.

**How it showed.** A false relay redirected the Router to a plain HTTP server. The Router took that
server's list of members, and took its refusal as final, though it knew three healthy members.
[The threat model](../../docs/threat-model.md) says that a relay can do neither.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The Router's HTTP client followed redirects, even to plain HTTP, and an answer without TLS is
taken for a member's.

**Fix.** The Router follows no redirect. No frontend sends one for a route.

**Second reader.** All of the Router's calls go through the one HTTP client. Nothing was found.

**Cost.** None.

**Tests.** `TestARouterDoesNotTakeARelaysRedirectForAMembersAnswer` in `internal/lab/checks/safety`.
