# lone-recovery-wrong-date: one wrong date at a reboot moved a group of one 300 days ahead

**Status:** fixed.

**Found by** an independent check of time and recovery, by a model, on the real programs.

**How it showed.** A cluster had one member and one storage node, without TLS. The member rebooted with its date 300 days ahead, and recovered by itself. Timestamps stayed that far ahead for good.

**Cause.** Of two clocks a plan believed the later, since a floor that is too high keeps the order.

**Fix.** With a conclusive roll the horizon keeps the order, so the plan believes only a time that most clocks have reached. Without one it still takes the later.
A group of one that is restored had a second way to believe its own date: the term of its first regrouping. It now waits for the keepers' clocks there too, as after [any restart](lone-voter-clock.md).

**Cost.** If one of two clocks is slow, timestamps go on from the horizon, and stay behind by the rest of the outage until that clock is set.

**Tests.** `TestOneWrongDateOfTwoDoesNotMoveANewGeneration` in `groupsim`, and two mutants in `internal/roll`.
