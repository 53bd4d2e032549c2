# hold-lost-behind-relay: a running transaction loses its snapshot when its relay cannot reach the leader

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault. A gateway reaches the coordinator only through a relay. That relay's link to the leading member is cut.

**How it showed.** With a lifetime of 10 s, the open transaction got `ErrTooOld` after about 20 s. The same gateway committed twice a second throughout. `meridian gc` listed no hold. No value was wrong. 2 of 2 runs; control passed.

**Cause.** internal/tso/frontend/holds.go, `toPassOn`; read. A member passes on only the holds of its own gateways. The followers still hear the relay's hold, but keep it in `relayed`. The leader never learns of it.

**A fix, not yet tried.** A hold must reach the leader by every path that can serve its gateway. The leader could ask the followers before it moves the safe point. Passing `relayed` on without a hop count is unsafe: members would keep each other's holds alive for ever. By reading, a gateway at a follower that is cut from the leader has the same trouble.

**Test.** `TestHoldLostBehindRelay`, which is marked as expected to fail.
