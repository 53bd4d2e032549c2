# outage-election: without the coordinator, a range could take many elections to find a leader

**Status:** fixed.

**How it showed.** In the check's `long-outage`, a range whose leader had hung took 18 s to serve after that node woke, where 10 s are allowed.
With nodes in one process, and a leader of 30 ranges cut off for 10 s, its last range had a leader 19 to 26 s after its return, in four runs.

**Found by** a tester, on real processes.

**Cause.** Without the coordinator a candidate needs every vote ([node-memory-rolled-back](node-memory-rolled-back.md)), so only the longest
log can win. The two shorter ones still passed each other's pre-vote, and each new term restarted the timer of the replica that could win.

**Fix.** On a node that does not reach the coordinator, a replica that has refused a candidate for its shorter log campaigns 0.3 s later, unless
the term has a leader by then. In the same experiment, all ranges had leaders within 3 s. Only a timer changes, and not who may vote or win,
so the Spin model is unchanged.

**Cost.** If only that node is cut off, and the other candidate is slow to count its votes, the node may take a range that it then hands over.

**Second reader.** Every vote is counted as before, and the test fails without the fix. With all three nodes cut off, 30 ranges had leaders in 2.6 s, and in 12 to 17 s without it.
**One case is left:** if only the two shorter logs are cut off, the third node does not campaign early, and the same ranges took 16 to 18 s (18 to 21 s without the fix; two runs each).

**Tests.** `TestAVoterWithALongerLogCampaignsSoonWithoutTheCoordinator` in `internal/store`. `long-outage` was not run again.
