# hold-lost-behind-relay: a running transaction loses its snapshot when its relay cannot reach the leader

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault. A gateway reaches the coordinator only through a relay. That relay's link to the leading member is cut.

**How it showed.** With a lifetime of 10 s, the open transaction got `ErrTooOld` after about 20 s. The same gateway committed twice a second throughout. `meridian gc` listed no hold. No value was wrong. 2 of 2 runs; control passed.

**Cause.** internal/tso/frontend/holds.go, `toPassOn`; read. A member passes on only the holds of its own gateways. The followers still hear the relay's hold, but keep it in `relayed`. The leader never learns of it.

**Fix.** A member passes a relay's holds on to all members, and a follower passes another member's on to the leader alone. That needs no count of hops on the wire,
so it works beside older releases, and no hold can go round.

**Cost.** A hold that has ended can last up to 4 s longer.

**Test.** `TestAHoldReachesTheLeaderOverARelayAndTwoFollowers`, which also demands that the hold lapses.
