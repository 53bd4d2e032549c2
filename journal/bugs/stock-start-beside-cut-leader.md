# stock-start-beside-cut-leader: PD's client cannot start on a host that is cut from the leader alone

**Status:** fixed.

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

**Fix.** A starting client greets every address that it was given before it asks for the leader. The member that it asks now asks the others which of them have just had that host's
greeting, and chooses among those and itself.

**Not taken.** Starting every client where it asked, and moving it afterwards. Each move risks an error, and a move across the cut link would stop a client that works.

**Cost.** One more question between members for each client that starts. A client that was given only one address now stays there, until that member has 64.

**What is left.** Beyond those 64, and wherever clients are [sent to relays](stock-start-beside-cut-relay.md), the frontend is still one that the client has not been seen to reach.

**Test.** `TestAStartingClientIsGivenOnlyAMemberThatItHasGreeted`.
