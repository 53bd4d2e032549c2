# router-shared-ignores-relays: a gateway that reaches only a relay gets timestamps, but never a route

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a gateway is cut from the members), in a cluster without TLS

**How it showed.** From 25 to 55 s after the cut, a gateway got about 290 timestamps through a relay.
Its Router from `Client.NewRouter` got no route. Package `txn` uses that kind of Router.
One from the function `NewRouter` went through the relay after about 1 s.
2 of 2 runs; control passed. In one run with TLS, routes returned within 8 s.

**Cause.** `noteMembersRoster` in `client/sharing.go` tells a relay by `MustProve`, which is false without TLS.
So a relay's rosters keep renewing `detours.listedAt`.
`detours.search` in `client/detour.go` then believes that the members are in reach, and never tries a relay.
Read only.

**Fix.** A roster counts as a member's only if it does not list its sender as a relay.

**Cost.** Without TLS, a Router now learns the members from members only, as it does with TLS. A relay that was given as a seed under another name is not recognised, but
the Router asks its seeds anyway.

**Test.** `TestARelaysRostersDoNotHoldBackTheSearchForADetour`.
