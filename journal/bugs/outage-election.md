# outage-election: without the coordinator, a range could take many elections to find a leader

**Status:** fixed.

**How it showed.** In the check's `long-outage`, a range whose leader had hung took 18 s to serve after that node woke, where 10 s are allowed.
With nodes in one process, and a leader of 30 ranges cut off for 10 s, its last range had a leader 19 to 26 s after its return, in four runs.

**Found by** a tester, on real processes.

**Cause.** Without the coordinator a candidate needs every vote ([node-memory-rolled-back](node-memory-rolled-back.md)), so only the longest
log can win. The two shorter ones still passed each other's pre-vote, and each new term restarted the timer of the replica that could win.

**Fix.** A replica that has refused a candidate for its shorter log campaigns 0.3 s later, unless the term has a leader by then. Only a timer
changes, and not who may vote or win, so the Spin model is unchanged.

**Second reader.** The first fix did this only on a node that was itself cut off from the coordinator. With all three nodes cut off, 30 ranges
had leaders in 2.6 s, and in 12 to 17 s without it. But if only the two shorter logs were cut off, they still took 16 to 18 s. So that condition
is gone. A node that reaches the coordinator can check every vote, so the campaigns that this adds are ones that can be won.

**Measured** with and without the condition, on 30 ranges with nodes in one process, in five runs each, side by side on three cores. The times
are until the last range had a leader, and the terms are summed over the ranges.

| case | seconds with it | seconds without | terms with it | terms without |
|---|---|---|---|---|
| The longest log returns, and only the other two are cut off | 18.7 to 34.2 | 2.5 to 2.8 | 242 to 282 | 184 to 193 |
| The leader of three voters stops | 0.35 to 0.38 | 0.35 to 0.39 | 30 | 30 |
| The leader of five stops, and one survivor has a longer log | 0.34 to 0.38 | 0.38 to 0.39 | 30 | 30 |
| The same, while the coordinator stalls for 1 s | 1.01 to 1.06 | 1.01 to 1.03 | 30 | 44 to 52 |
| 90 hand-overs, each after a write | 1.18 to 1.41 | 1.13 to 1.36 | 90 | 90 |

**Cost.** If a candidate with a shorter log takes over 0.3 s to count its votes, the longer log takes the range in one more term. If its node
is cut off, it then hands the range over.

**Tests.** `TestAVoterWithALongerLogCampaignsSoonWithoutTheCoordinator` and `TestAVoterWithALongerLogCampaignsSoonUnlessTheCandidateWins` in
`internal/store`. The second fails with the condition. With both changes, a second reader ran `long-outage` once (seed 7101), with no finding.
The storage simulator passed on 800 fresh seeds, and on 200 more with the later fixes.
