# large-fleet-waits-for-detour: in a large fleet, a gateway that reaches only a relay waits seconds for routes

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Beside 7,000 idle gateways, eight busy ones are cut from all members, and still reach a relay. Their timestamps go on within 20 ms. So do their lookups at first, under the sessions that they had with the leader. Once they have given those up, they get no route for up to 6.5 s. The wait ends 2 s + 1.4 ms for each gateway after the last roster, so it is longer in a larger fleet.

**What it breaks.** P8: one cut link does not make a gateway slow for long. The manual gives the cure only to fleets under 500.

**Cause** (read). Client.barsDetours in client/shield.go forbids any detour until max(CheckGap, ConnectSpread) + 2 s have passed without a member's roster, although isCutFromMembers knows of the cut within a second, and the relay's timestamps show that the group is well.

**Fix.** None has been tried in the product. A fix might let a ticket authenticate a relayed lookup, or keep the leader's session for that while it is in doubt, or give detours turns.

**Test.** `TestLargeFleetWaitsForDetour`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
