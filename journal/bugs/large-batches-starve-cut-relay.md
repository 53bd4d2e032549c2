# large-batches-starve-cut-relay: at a relay that is cut from the leader, one identity's large batches stall another's timestamps

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Two groups of gateways, with a certificate each, reach only one relay. One takes batches of 262,143 timestamps, as fast as its share allows, and the other takes single ones and waits a few ms. Then the relay's link to the leader is cut. It still reaches both followers. After about half of such cuts, each single timestamp takes 2.5 s for as long as the cut lasts, so it is cut up to 8 times.

**What it breaks.** docs/threat-model.md: no identity can use up a process's timestamps, and gateways of different names cannot slow each other. Also P8: one link does not make a gateway slow for long.

**Cause** (read). internal/tso/frontend/share.go. The relay admits 64 million timestamps a second in large batches (tenant.take). But a follower charges a detour eightfold (detourWeight, mayPoll), so it passes at most 20 million, and silently drops the rest. The relay's queue is first come, first served, so it fills up to its hold time, and small requests wait behind the large ones. Why the relay settles at a lower rate after the other cuts was not traced. Release 0.2.0 does the same.

**Fix.** None has been tried in the product. A fix might lower a relay's budget while it needs detours, or poll for small requests apart from large ones.

**Test.** `TestLargeBatchesStarveCutRelay`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
