# status-needs-hairpin: at a leader that cannot reach its own address, `status` takes 30 s and says UNKNOWN

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Each member is known by a virtual address, which a router translates, as with a Service for each pod or a port that a host publishes. Everyone reaches everyone there, except that a member cannot reach itself, since the router has no hairpin NAT. The cluster serves and fails over well. But whenever `status` asks the leader, it takes 30 s, says UNKNOWN, and warns that the leader gives "no answer". A follower says HEALTHY at once. So whatever waits for `status --strict` depends on which member it asks.

**What it breaks.** `status` tells the cluster's state, on evidence about 5 s old, and says what to do about each warning (docs/operating.md#what-status-knows). No document asks that a member can reach its own address, and nothing else needs that.

**Cause** (read). Checker.sample in internal/api/health/checker.go fetches /api/census from leader.Addr over the network, even if this member is the leader, and Overview repeats that. So the leader's own `status` also needs DNS for its own name.

**Fix.** None has been tried in the product. A fix might take the census in the process if this member leads, as askMembers does for its own status.

**Test.** `TestStatusNeedsHairpin`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
