# healthy-with-extra-voter: `status` says HEALTHY while a range has a voter too many

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action.

**How it showed.** A replica is being moved. The rule is lowered from four replicas to three. After 10 s the range still has four voters, and `status` says HEALTHY, with no warning. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. `counts.add` (`internal/placement/planner/explain.go`) calls a range misplaced only by the cause of its present task. A move that is requested, adopted or for balance hides every other need until it ends. The census never compares a range with its rule.

**Fix.** The counts come only from the assessment in `assess.go`, and `explain range` shows all of it. An earlier fix had excused one extra voter during any copy. It is now excused only once the copy is itself a voter.

**Test.** `TestASurplusIsShownAndExplainedAmidARequestedMove`.
