# unknown-successor: a call waited 11 s for a frozen leader whose successor was not in its route

**Status:** fixed.

**How it showed.** The independent check met it beside a frozen zone, and staged it as the scenario `unknown-successor`. No answer was wrong.

**Cause.** A gateway keeps a route whose replicas have moved for as long as the leader stays. A late call probed only that route's replicas, and ignored their answer that they were gone.

**Fix.** Such an answer makes the call look the route up again, at most once a second, and probe the new replicas too.

**Test.** `TestACallFindsASuccessorThatItsRouteDoesNotName`.
