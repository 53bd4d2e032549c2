# short-deadlines-never-reach-members: in a large fleet, a gateway with short deadlines got no timestamp once it lost the relays

**Status:** fixed.

**Found by** an independent check of the core, by a model.

**How it showed.** In a fleet of 520, a gateway was cut off from the relays, and still reached every member. With deadlines of 90 ms, none of its
requests was served for 75 s. With deadlines of 1 s, all were.

**Cause.** [The shield](../shield.md) probes a member once the oldest request is 100 ms old. A request that is withdrawn leaves the queue, so none got that old.
The simulated fleet's callers never gave up.

**Fix.** A wait goes on until an answer ends it, whoever has given up meanwhile (`waitingSince`). A probe that is answered first is won, even if its own callers have left.

**Cost.** One comparison for each answer. A gateway that has fallen back still sends only ten batches a turn, so a deadline below that gap is often missed.

**Test.** `TestALargeFleetWithShortDeadlinesFallsBackToo`, and its mutant.
