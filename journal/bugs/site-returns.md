# site-returns: a site that was truly off for a `recover` starts again, and two groups give timestamps

**Status:** fixed.

**Found by** a model's study of the known wrong answers, and shown on real processes.

**How it showed.** Two members and three storage nodes of five were stopped. The operator recovered at the third member, and rightly named them in `--switched-off`. They were
then started again, as the command advised, while the link between the sites was still down. Both groups gave timestamps for all 40 s that were watched, and in 2 of 40 rounds a
later request got a lower one.

**Cause.** The recovery left no promise on most keepers, and "is off now" does not mean "never comes back".

**Fix.** `recover` and `restore` refuse until over half of the keepers answer, or the disks of all the silent ones are given up. Whenever the latest roll may be missing, they also
ask that the old members start again only on empty directories. [The decision](../asking-the-operator.md#keepers-that-may-return) has the options.

**Cost.** With half of the keepers off, the operator must start some, or give their disks up. Every range waited for those nodes anyway.

**Tests.** `TestASiteThatWasTrulyStoppedDoesNotServeBesideTheNewGroup` and `TestASiteThatWasTrulyOffDoesNotServeBesideTheNewGroup` in `groupsim`, each with 13 splits of the keepers and
a mutant, and `oldGroupCannotReturn` in `spec/keepers.pml`.
