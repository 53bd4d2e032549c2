# no-route-two-hops-from-leader: without TLS, a gateway two hops from the leader gets timestamps, and no routes

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Without TLS, a gateway reaches only a relay, that relay only one follower, and that follower only the third member. The gateway gets every timestamp, and no route at all, for as long as the cuts last. The gateway asks twice a second. Above 20 timestamps a second, the leader may hand over to a better placed member, which hides the fault.

**What it breaks.** P8: a gateway that reaches any of a connected majority, even through a relay, gets timestamps and routes.

**Cause** (read). Forwarder.toLeader in internal/api/pdapi/forward.go. Only the first process, here the relay, searches for a path. The follower then tries only the leader, and maxHops allows one member on the way. Timestamps' detours may pass two members (quorum.MaxHops).

**Fix.** None has been tried in the product. A fix might let the first member on a relay's path search too, as it does for a call that a gateway sends it, and allow the extra hop.

**Test.** `TestNoRouteTwoHopsFromLeader`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
