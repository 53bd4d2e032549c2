# kit-calls-stuck-copy-advancing: with `nodekit`, a link that was cut during a copy stalled the repair for over 10 minutes

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Four nodes run the example engine, unchanged, and one of a range's three replicas is lost. A quarter of the way through the copy, the one link between the range's leader and the target is cut. No more byte arrives, but the planner waits for that copy, and keeps its share of the budgets, although the other replica could send it. `meridian moves` goes on saying that it is copying, and `status` does not say that it is stuck. The range stays at two replicas until TCP gives up. That had not happened after 10 minutes, and took about 3 with a cut in one direction only.

**What it breaks.** P6, "repair finishes", and the known issues give a cut link to a repair's only target 30 s. advancing_copies lists a range "whose learner has come nearer to having its data in the last 5 s" (docs/extensions.proto), and the kit "does all the talking".

**Cause** (proved: a copy of the kit that lists only copies that were paced in the last 5 s passes). nodekit's copies.list (copy.go) puts every copy that has a grant into Advancing, whether or not its sentBytes has moved. Planner.followProgress takes that at its word, and so extends the deadline at every heartbeat. Each way round a cut link in superviseCopy is only for a copy that does not advance.

**Fix.** A copy is listed for 5 s after `Pace` last let bytes go. That alone had two faults, both found by reading. Below 52 kB/s, one burst waits for over 5 s in the kit's own limiter, so that wait counts as advancing. And an engine that gives up and begins again would send a few bytes each time, and be listed for ever. So, much as in `meridian-store`, the fifth try at one learner is not listed.

**Cost.** An engine that calls `Pace` once for a whole range, or whose learner takes long to store it, gets only the planner's ordinary deadline for that time.

**Test.** `TestACopyIsListedOnlyWhileItAdvances` in `nodekit`. On real processes, the case above was repaired after 24 to 34 s in 15 runs of 16. The other took 98 s, for a reason that was not found.
