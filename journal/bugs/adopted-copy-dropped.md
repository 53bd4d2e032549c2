# adopted-copy-dropped: a finished copy was thrown away after an outage of the coordinator

**Status:** fixed.

**How it showed.** `TestACopyGoesOnAfterEachOutageOfTheCoordinator` failed now and then, in 2 runs of 14. The copy had finished
and its learner was promoted, but the planner then removed that new voter, and not the one that it was to replace.

**Found by** that test, in a run of CI.

**Cause.** After an outage of all members, no handoff says which voter a copy replaces. Between two that suit the rule equally, the
planner removes one whose node it has heard. That was the new one whenever the old one's node connected later.

**Fix.** The replica that was just copied is not removed while a voter's node is yet to be heard (`voterToRemoveBeside`).
If all have been heard, the fuller disk still decides.

**Second reader.** In the simulator, the old node, the new one or a third was late, and the outage began during the copy or just after it.
Moves within a rack all ended rightly. A copy in a fourth rack was still thrown away in 1 seed of 6, since the first fix compared it only with
the late node's replica, and another voter was then kept instead. That is mended. With no handoff, the voter that goes may still be another than
the one that the operator named. This was not run on real processes.

The next reader found nothing by reading. A copy that is away, unwanted or bad for the rule is still the first to go.

**Tests.** The two in `internal/lab/sim/placesim/adopted_test.go`.
