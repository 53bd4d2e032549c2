# suspended-only-voter: `recover` replaced a suspended only voter without asking

**Status:** fixed.

**Found by** the author of [the rule for asking](../asking-the-operator.md), and shown in [a second reading](../runs/second-reading-of-the-refusals.md).

**How it showed.** In the simulator, a recovered member was suspended with its clocks before the other two had votes. `recover` heard those two and every keeper, and asked nothing.
When the voter woke, its timestamps were two minutes behind those already given.

**Cause.** The rule counted members, and not votes.

**Fix.** `recover` also asks for the silent members if they have most votes in the best log, or if no survivor's log is of the roll's generation, which began with one voter.

**What is left.** Nothing. Unattended recoveries were exempt at first, which was [a bug of its own](learners-replace-suspended-voter.md).

**Tests.** `TestASuspendedOnlyVoterMustBeNamed` in `groupsim`, with a mutant for each of the two conditions.
