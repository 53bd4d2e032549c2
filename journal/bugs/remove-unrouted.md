# remove-unrouted: `node remove` gave up a range's majority for good

**Status:** fixed.

**How it showed.** Two nodes had the only copies of a write, and were down. After a `restore` or a
`range purge`, `status` printed a `node remove` command for them, whose prompt said that they held 0
replicas. When their disks came back, they were told to start with empty directories.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** `CheckLoss` and the prompt read only routes. Only a range's leader reports, so a range
without a majority is just the one whose route is missing or old.

**Fix.** A removal is final only if the routes prove that no range needs the node. Otherwise the node
is given up in the way that lets its disk return. The routes prove nothing while the map has a gap,
while the leader may lack routes that were given out, or while a range has not reported in this term.
Nor does a route with a learner and a dead leader, which may lack a promotion. The prompt now says
where its count comes from.

One sibling was found. `node remove` of a node that `range recover` had given up for good could make it
one that may return, beside its rebuilt ranges. It now leaves such a node as it is.

The other decisions that destroy something were read. A drained or lost node becomes a tombstone only
when every key has a fresh route. PD's `DELETE store` is a drain. A purge touches no data. A storage
node deletes no replica on the routes' word alone. The only remedies in `status` that give data up are
this command and `range recover` ([rebuild-old-route](rebuild-old-route.md)). The dry runs of `drain`
and `maintenance` still count only what has a route, but those commands delete no last copy.

**What failed.** Distrusting every stale route. A node that speaks only PD's protocol need not report to
a new leader at once, so for such a node the routes of earlier leaders still count.

**Second reader.** A pair that was free to return was given up by a rebuild, and a backup that still
listed it as free was restored. It was refused
(`TestARebuildEndsTheFreedomToReturnAlsoAcrossARestore`). A removal without routes became final by itself
after the repair (`TestARemovalWithoutRoutesBecomesFinalOnceTheRangeIsRepaired`). One thing followed for
another fix: a node that a backup lists as lost may have returned since, and so is waited for as a witness
([restore-before-rebuild](restore-before-rebuild.md)).

**Cost.** A stand-in stays a stand-in while its predecessor may return. Running the command again, once
all ranges have reported, ends that.

**Tests.** `TestRemovedMajorityIsTakenBackAfterARestore`, `TestRemovedMajorityIsTakenBackAfterAPurge` and
`TestNodeRemoveSparesTheMajorityOfARangeThatHasNoRoute` in `internal/lab/checks/safety`, and
`TestANodeIsGivenUpForGoodOnlyIfTheRoutesShowThatNoRangeNeedsIt` in `internal/placement`.
