# inherited-interval: honest gateways had to keep the interval that a liar had earned

**Status:** fixed.

**How it showed.** On real processes. A stolen `gateway` certificate sent 30,000 requests a second over 1,000 sessions, reported
long delays, and paused every 1.5 s. Gateways of another identity were told to wait 242 ms, and their longest wait was as long.
With true delays it was 6 ms. No answer was wrong.

**Found by** a tester, who [tried the threat model](../runs/threat-model.md).

**Cause.** A frontend has one interval. While a group sends two thirds of the messages, it sets the interval alone, and alone
keeps it. When its share fell below half, all groups had to keep the interval that it had left behind.

**Fix.** The interval starts from zero when a group stops being the only one that is paced.

With the fix, the same attack left the honest gateways' interval at zero.

**Cost.** If the frontend is really saturated at that moment, requests queue in its socket until the interval has been found
again.

**Tests.** `TestOthersDoNotInheritTheIntervalOfALiarThatPauses` in `internal/tso/frontend`.
