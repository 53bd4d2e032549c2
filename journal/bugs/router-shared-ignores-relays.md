# router-shared-ignores-relays: a gateway that reaches only a relay gets timestamps, but never a route

**Status:** open.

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

**A fix, not yet tried.** Only a roster that a member itself sent may hold the search back.
Without TLS, the listings say whether the sender is a member.
Dropping the wait altogether would bring back a fleet's tunnels while the leader is merely busy.

**Test.** `TestRouterSharedIgnoresRelays`, which is marked as expected to fail.
