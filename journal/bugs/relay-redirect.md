# relay-redirect: a relay's redirect passes for a member's answer

**Status:** open.

**How it showed.** A false relay redirected the Router to a plain HTTP server. The Router took that
server's list of members, and took its refusal as final, though it knew three healthy members.
[The threat model](../../docs/threat-model.md) says that a relay can do neither.

**Cause.** The Router's HTTP client follows redirects, even to plain HTTP (`client/router.go`), and an
answer without TLS is taken for a member's.

**What may fix it.** Follow no redirect.

**Tests.** `TestARouterDoesNotTakeARelaysRedirectForAMembersAnswer` in
`internal/lab/checks/safety/stolen_relay_test.go` is marked as expected to fail.
