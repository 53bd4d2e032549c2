# healthy-with-extra-voter: `status` says HEALTHY while a range has a voter too many

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action.

**How it showed.** A replica is being moved. The rule is lowered from four replicas to three. After 10 s the range still has four voters, and `status` says HEALTHY, with no warning. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. `counts.add` (`internal/placement/planner/explain.go`) calls a range misplaced only by the cause of its present task. A move that is requested, adopted or for balance hides every other need until it ends. The census never compares a range with its rule.

**A fix, not yet tried.** Judge each range against its rule, whatever it is busy with. Warning of every move would make `--strict` fail during balancing. By reading, a raised rule is hidden in the same way. See also healthy-before-leaders-move.

**Test.** `TestHealthyWithExtraVoter`, which is marked as expected to fail.
