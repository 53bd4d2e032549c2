# earlier-pause-hides-lost-zone: after storage nodes had paused, a zone's loss stopped transfers for about as long again

**Status:** fixed.

**Found by** a model that looked for the cause of [pauses beside a lost zone](../runs/outages-without-a-script.md).

**How it showed.** Six storage nodes in 2+2+1 were all frozen for 15 s, and served again. One zone froze 5 s later, and a transfer took 12.3 s.
With nine nodes whose zones were lost in turn, the first loss cost 1.2 to 1.4 s, and six of seven later ones 4.0 to 5.8 s. No answer was wrong.

**Cause.** A node added its own last pause, up to 15 s, to the time that it gave its peers, and took five times as long to forget it.
Each node that returned added 0.25 s more, so by calculation a zone of 60 nodes added all 15 s. That is meant to spare an overloaded cluster thousands of elections.
But it also applied to [challenges](../silent-nodes.md), whose clock stands still in a pause anyway, and which decide only for the ranges in use.

**Fix.** Those ranges wait at most 1.5 s longer for any of it. For idle ranges, a node's own pause counts for at most 3 s.
The two cases then took 1.9 s, and 1.9 and 2.6 s. That is one run of each.

**A wrong guess.** The first test paused only one follower, and passed without the fix. The whole wait showed only once all had paused.

**Cost.** On machines that keep stalling for seconds, ranges may have more elections. That was not measured.

**What is left.** After a large zone's return, a range whose clients never turn to its followers still waits for up to 18 s. So do all until an upgrade from 0.1.1 is finalized.

**Test.** `TestAnEarlierFreezeDoesNotHideTheNextFailure` in `internal/store`. Without the fix, its takeover takes 12.7 s.
