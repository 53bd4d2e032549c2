# suspended-majority-after-recover: a suspended majority gives old timestamps after a `recover` that asked nothing

**Status:** fixed.

**Found by** a model's study of the known wrong answers, and shown in the simulator.

**How it showed.** Two members were cut from the third, and suspended with their clocks. Every keeper answered, so `recover` asked for no name. When the two woke, their timestamps were
two minutes behind those already given.

**Cause.** An old majority stops when its roll runs out, by its monotonic clocks. The manual said so, but the command did not ask.

**Fix.** Unless most members answer, [`recover` asks](../asking-the-operator.md) for all the silent ones. To name only one of two is not enough, since that one may be started again, and
confirm the other. The wait for the roll stays, so a majority that was named but is only cut off still stops.

**Cost.** One flag in most runs of `recover`.

**Tests.** `TestASuspendedMajorityMustBeNamed` in `groupsim`, with a mutant, and `TestOnlyMostMembersAndEnoughKeepersRecoverUnasked`.
