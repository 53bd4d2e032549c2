# adopted-copy-dropped: a finished copy was thrown away after an outage of the coordinator

**Status:** fixed.

**How it showed.** `TestACopyGoesOnAfterEachOutageOfTheCoordinator` failed now and then, in 2 runs of 14. The copy had finished
and its learner was promoted, but the planner then removed that new voter, and not the one that it was to replace.

**Found by** that test, in a run of CI.

**Cause.** After an outage of all members, no handoff says which voter a copy replaces. Between two that suit the rule equally, the
planner removes one whose node it has heard. That was the new one whenever the old one's node connected later.

**Fix.** The replica that was just copied is not removed in favour of one whose node is yet to be heard (`voterToRemoveBeside`).
If both have been heard, the fuller disk still decides.

**Tests.** `TestAnAdoptedCopyIsKeptThoughTheNodeThatItReplacesIsLate` in `internal/lab/sim/placesim`.
