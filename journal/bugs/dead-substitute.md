# dead-substitute: while the survivors paced hard, gateways sent each batch to the dead member first

**Status:** fixed.

**How it showed.** After a leader was frozen at the peak, gateways made 14,000 to 34,000 retries in each tenth of a second, for 0.7 s. That went on while the survivors' sockets were empty,
and their intervals were 42 to 48 ms.

**Cause.** During a pause of 20 ms or more, batches go to a substitute whose own pause is under half as long. A substitute's silence counted as a pause of 20 ms. Beside a pause of over 40 ms,
the dead member therefore stayed the calmest. Each batch went to it, and the hedge then reached a survivor without regard to the pause.

**Fix.** Silence counts as a pause like the current frontend's. In the simulated fleet, with a pause of 48 ms, the dead member got 27 messages a second from each gateway, and now gets under 3.
Gateways now obey such a pause, so it costs them its whole length. [On real processes](../peak-last-gaps.md) the change by itself showed no gain, and its worst flood was slower.

**Test.** `TestADeadMemberIsNoSubstituteHoweverLongThePause`.
