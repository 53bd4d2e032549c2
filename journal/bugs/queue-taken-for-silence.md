# queue-taken-for-silence: gateways take a sudden queue for silence, and feed it

**Status:** fixed.

**Found by** `TestASuddenQueueAtAPacingFrontendIsNotFed` with `-seed 4`, in simulation only.

**How it showed.** When all frontends suddenly became slow, waits were up to a third over the test's limits, in 47 seeds of 150. Release 0.1.1 fails none. No answer was wrong.

**Cause.** Bisection led to c1f4dd2c. A frontend that was overtaken after several retries counted as silent, and each batch was then [sent to two at once](../retries-in-a-failover.md). Behind a long queue that doubles the load.

**Fix.** An answer that demands a pause is no sign that the other frontend is silent.

| variant | seeds that fail |
|---|---|
| no hedge leaves at once | 0 of 16, but a frozen frontend costs a second hedge again |
| none while the current frontend has lately paced | 1 of 16, and most others near the limit |
| none if either frontend paces, but such an answer still counts as a miss | 2 of 60 |
| **a paced answer shows no silence, and counts as a miss only if it is a hedge's** | 2 of 150 |

**What is left.** Seeds 11 and 86 still have a p99 of 27 to 29 ms for 0.3 s, against a limit of 25 ms. They were not traced.

**Cost.** If a frontend freezes while the others pace, a gateway waits for a second hedge, as in 0.1.1. That was not timed.

**Test.** `TestASuddenQueueIsNotTakenForSilence`.
