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

**Second reader.** On real processes, the liar that pauses earned 126 ms, and the other identity was told to wait 8 µs at most.
Two honest identities that saturate a frontend were simulated, with 600 and 4,800 gateways. If one has 60% or 70% of them, it is
paced alone by turns, so the interval is dropped up to 13 times in 1.5 s. The p99 is then 2.4 to 2.8 rounds, against 2.8 to 5.0
before the fix, and the median is up to 14% longer. Both p99s are above the two rounds of an unpaced frontend. With 80% or 90%,
nothing changes.
