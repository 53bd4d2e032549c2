# healthy-too-soon: `status` said HEALTHY while ranges broke their rule

**Status:** fixed.

**How it showed.** We found it by reading, while tracing a finding of the independent check's `sites-leaders`: `status` was healthy, and a range then listed 2+2+2 voters under a rule of 2+2+1.

**That finding had another cause.** The ranges' logs show that the rule had been met, and that three ranges were then moved from one node of the far zone to the other.
Each move swapped two voters by joint consensus, during which `range list` shows both. Both halves were 2+2+1, so HEALTHY was true.
The scenario also reads the list after the verdict, and a swap can begin between the two. Our first guess, an adopted copy, was wrong for this run, but was a real fault.

**Cause.** The planner counted ranges by the reason of their tasks. A range that lacked a voter, was misplaced or had the wrong leader was not counted while its task had another reason:
a copy adopted after a failover, an operator's request, a split, or a pause after a stuck move.
Nor was a range counted until it had been reviewed after a change of the rules, of labels, or a drain. A failover left the rest of that review to a slow scan.

**Fix.** The counts go by the range itself (`planner/compliance.go`). The warning `ranges-unreviewed` lasts until the review has ended, and a successor takes up an unfinished review of new rules.
Counting every swap as a breach was rejected, since a cluster would be DEGRADED whenever it balanced.

A successor with no handoff, or with one from before a change of the nodes, gives the same warning until it has scanned all ranges, at up to 80,000 a second.

**Tests.** `TestProgressShowsEveryRangeThatBreaksItsRule`, `TestASuccessorFinishesTheReviewOfANewRule`, `TestBalancingIsNotShownAsABreach`, `TestASuccessorWithoutAHandoffClaimsNothingBeforeItsScan` and four mutants.
