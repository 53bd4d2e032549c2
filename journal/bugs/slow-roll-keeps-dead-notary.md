# slow-roll-keeps-dead-notary: while the roll was slow to settle, a dead notary kept its seats

**Status:** fixed.

**Found by** one failure of `TestLookupsOfLongKeysLoseNoRange` on a crowded machine. A model later found this cause by reading.

**How it showed.** 14 s after a node's death, the others' notaries still had it and not the spare. A second death then paused a node for 25 s.

**Cause.** A change of seats is completed only once a settled roll has it. The leader waited 250 ms for that, and then began a new wait. Each wait asks for a roll with the whole log so far, and
publishing a roll lengthens the log. So while a roll took over 250 ms, no wait ever ended. We did not have the logs of the one failure, so it is not proved that this caused it.

**Fix.** The leader waits once after each change, beside its reviews, and with no limit.

**Cost.** None is known.

**Tests.** `TestSeatsChangeAlthoughEachRollIsSlowToSettle` fails without the fix. On real processes, `strace` delayed each sync of three nodes by 300 ms, and a fourth was killed.
It was still a notary after 60 s before the fix, and was replaced after 6 s with it. That is one run of each.
