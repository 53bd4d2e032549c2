# drain-stalls-at-end-of-cut-link: a drain can stall if a hard spread leaves only nodes that a cut link parts

**Status:** fixed.

**Found by** `TestRandomOrders`, in one seed of 600. It has not been tried on real processes.

**How it showed.** Five nodes of nine were drained under `--spread rack`, and the link between two of the others was cut. After an hour, four ranges still had
replicas on draining nodes. No data was lost, and the counts showed the ranges.

**Cause.** There were two. In three ranges, which were led from one end of the link, the replica at the other end counted as lost. Its repair had no target, and
came before the drain, which had one. In the fourth, the lead went back and forth for ever. It went to a draining node so that a copy could go round the cut.
That node was also the one to be swapped out, so it handed the lead to the only fit voter, which did not reach the learner.

**Fix.** If the repair of a replica that is only cut off has no target, the drain goes first. And a leaver hands over to a voter that reaches the new replica, even if that voter is draining too.

**A wrong guess.** We had thought that the fourth range's copy outlasted its deadline. A trace showed the transfers instead.

**Cost.** A draining node may lead a range for a moment longer. Nothing changes while no link is cut.

**Test.** `TestADrainEndsThoughItsRangesAreLedFromOneEndOfACutLink`.
