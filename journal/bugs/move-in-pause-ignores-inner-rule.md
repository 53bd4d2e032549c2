# move-in-pause-ignores-inner-rule: in a pause, `range move` copies a rule's keys to a node that it excludes

**Status:** fixed.

**Found by** an independent check of placement, by a model, on real processes.

**How it showed.** During a pause, a rule was set for a span inside a range. A move of that range to a node which the rule excludes was accepted. The range kept four voters, and the command waited until the pause ended.

**Cause.** The split at the rule's bound waits for the pause. The request was judged by the rule at the range's start alone, and a range under two rules drops no voter.

**Fix.** A move or merge of a range under two rules is refused, with the remedy.

**What is left.** By reading, if the rule comes after the move has begun, and allows its target, the fourth voter still stays until the pause ends.

**Cost.** Such a range cannot be moved by hand until it is split.

**Test.** `TestARangeUnderTwoRulesIsNotMovedBeforeItsSplit`.
