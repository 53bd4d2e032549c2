# id-beyond-horizon: a restore could give a new node's ID again

**Status:** fixed. No release had it.

**How it showed.** By reading, and then on real processes. The keepers were down, and a new leader took its floor for IDs from the time, which was past the
horizon. A node joined with such an ID. A restore under slow clocks, which never heard of that node, began about 570 million IDs below it.

**Cause.** A new node's IDs did not wait for the roll, so that a cluster which had lost all its keepers could get the one node that `range recover` asked for.
A rebuild's IDs did not wait either. Its ballot was safe all the same, since nothing used it before the next roll had settled.

**Fix.** Every ID that names something waits. `range recover` now gives the lost nodes up with no node running, which frees the roll, and then waits for one.
Only a number that serves as a bound may pass the horizon, and it has a method of its own.

**Cost.** While over half of the keepers are away and the horizon has passed, a new node may have to wait. It could have been given no replica then anyway.

**Tests.** `TestARestoreStartsAboveTheIDOfANodeThatCameWhileTheKeepersWereAway` and `TestAllKeepersCanBeReplacedBeyondTheHorizon`.
