# stock-start-beside-cut-leader: PD's client cannot start on a host that is cut from the leader alone

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (one cut link)

**How it showed.** PD's Go client started on a host that reached both followers of a healthy group.
It got no timestamp in 45 s. With `PATIENCE=130`, `NewClientWithContext` failed after 101 s.
`meridian timestamp` worked from that host. Cut from a follower instead, the client took 1 s.
3 of 3 runs; control passed.

**Cause.** `Steering.assign` in `internal/api/pdapi/steer.go` sends a starting client to the leader.
The client then tries `GetClusterInfo` there 100 times, and never asks for the leader again.
So `Steering.avoid` never learns of the failure. The client's error shows this; the rest was read.
The guide admits this risk only for relays under `--trust-relays`.

**A fix, not yet tried.** Do not name a frontend that a starting client has not been seen to reach.
For example, let it start where it asked, and move it once it has a stream.
Keeping all clients there for good would end the spreading.
New clients that are sent to followers, beyond the leader's 64, run the same risk.

**Test.** `TestStockStartBesideCutLeader`, which is marked as expected to fail.
