# slow-relay-keeps-lookups: in a large fleet, lookups stayed with a slow relay for good

**Status:** fixed.

**Found by** an independent check of the core, by a model.

**How it showed.** A relay's link was delayed by 80 ms each way. All gateways moved their timestamps, but 2 of 16 still took 325 ms for every lookup a minute later.

**Cause.** Shielded lookups preferred the relay that had answered last, and left it only after 500 ms without an answer.

**Fix.** A relay is preferred only while it answers within 100 ms. Otherwise lookups follow the timestamps.

**Cost.** If the relay for timestamps drops lookups while all others are slow, each frame first waits 500 ms for it.

**Test.** `TestALargeFleetLeavesASlowRelayWithItsLookupsToo`, and its mutant.
