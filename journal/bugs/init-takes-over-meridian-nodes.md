# init-takes-over-meridian-nodes: `init --cluster-id` took over nodes that needed `restore`

**Status:** fixed.

**Found by** a model's [second reading](../runs/second-reading-of-the-refusals.md), on real processes.

**How it showed.** A new group with an old Meridian cluster's ID served that cluster's data, without its rules, holds and revocations. The nodes stored none of its rolls,
so the timestamps' time stood still within 40 s.

**Cause.** Vetting looked only at timestamps, and those were in the past.

**Fix.** Such a group keeps the random ID that it would have had, as its *founding*. A node stores the founding with its first fence, and names it when it registers. The group refuses a node
that names another, in every generation, and names `restore`. It also refuses a node with the extensions that does not say.

**Wrong guesses.** The first fix went by incarnations that the group had not granted. But our node numbers its own under PD, the kit's nodes have none, and a recovery forgets grants.
So it held only without a floor, and only until a `recover`. The fence in a heartbeat does not serve either: a node stores the new leader's before it sends one.

**Cost.** Our node cannot follow a second founding with a higher floor, since it has the first one's fence. It waits for the clock instead, which no floor shortens by over an hour.

**Tests.** `TestANodeOfAnEarlierMeridianClusterIsSentToRestore`, `TestOurNodeMovesInFromPDWithAFloor`, `TestTheFoundingOfTheFirstFenceOutlastsTheProcess` and
`TestNoSessionBeginsWithAnotherFoundingThatRefusesTheNode`, with six mutants, and `TestInitTakesNoReferenceNodeThatAnotherFoundingHasServed`.
