# revoked-router: our client's Router believed a revoked member or storage node

**Status:** fixed.

**How it showed.** On real processes. A member's certificate was revoked, and its thief answered at the first of
a Router's addresses. A new Router took its false route. The client also had no way to refuse a revoked storage
node, whose thief can answer reads and writes at that node's address for as long as routes name it.

**Found by** a reader of the threat model, which admitted it.

**Cause.** The fix of [revoked-member](revoked-member.md) gave the list of revocations only to `client.Client`.

**Fix.** With TLS a Router follows the list in the same way. It refuses revoked members and relays, and closes
its connections to them. `Router.DialNode` does the same for connections to storage nodes. All of these also end
when the [certificate expires](expired-connection.md). Routes in the cache are kept, since an honest node refuses
a false one.

**Cost.** Each Router has one more connection to each member, with a long poll every 5 s. Its first lookup takes
up to 2 s longer if only one of several members answers. A gateway that dials storage nodes by itself must change
to `DialNode`, and a stock client cannot ([revoked-member-alone](revoked-member-alone.md)). With TLS, a Router
that has been closed makes no more lookups.

**Tests.** `TestARouterTakesNoRouteFromARevokedMember` and `TestARouterLeavesAStorageNodeThatIsRevokedOrExpires` in
`internal/lab/checks/safety`.

**Second reader.** A Router made 11,637 lookups through four lifetimes of every certificate, with no error. The guard was read
for a revocation during a handshake, and for a thief at a node's address. Nothing was found.
