# survey-uses-the-slice-up: while thousands of nodes joined, each waited for a survey of all the others

**Status:** fixed.

**How it showed.** `TestMembersOfAnOldClusterComeBackAfterAPowerCut` registers 8,000 storage nodes. It had taken 128 s, and took 971 s on a slow, crowded machine. No answer was wrong.

**Found by** the times that CI prints, read by a model.

**Cause.** The planner works in slices of 2 ms, and leaves the range map to others between them. If a node has joined in the pause, it surveys all nodes, and that counted as part of the next slice.
Once a survey took 2 ms, the slice was over before it began. A round then took one step for each survey, and each registration waited for one. A profile gave the planner 34% of the leader's time.

**A wrong guess.** The roll was suspected first, because reading it is another 38% of that profile. It did the same work before the test slowed down, and holds no lock that a registration needs.

**Fix.** A slice begins after the survey. On four cores of a quicker machine, one run each, the test took 146 s and 376 s of processor time without the fix, and 112 s and 289 s with it.
The 971 s did not repeat there, so it is not shown that this was their only cause.

**Cost.** While nodes join, the planner holds the map for a survey and 2 ms more, where it was the longer of the two.

**Test.** `TestTheSurveyOfJoiningNodesDoesNotUseASliceUp` in `internal/placement/planner`. Without the fix its round pauses 294 times, and with it once.
