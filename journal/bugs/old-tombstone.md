# old-tombstone: a tombstone of release 0.1.0 can leave a range with two live voters stopped

**Status:** fixed. It can still happen until the upgrade to format level 2 is finalized.

**How it showed.** Under TLS, a node missed a split and a merge, and came back while another node was dead. Its
one live partner had applied the merge under release 0.1.0. The leftover replica stayed, and kept out the copy
that the other half needed in order to elect a leader. No data is lost. This is what is left of
[merged-leftover](merged-leftover.md) and [leftover-without-routes](leftover-without-routes.md), and by reading
of [stranger-without-route](stranger-without-route.md), with or without TLS.

**Found by** the author of those fixes, by reading. A second reader showed it on real processes, across an upgrade,
and tried the way out.

**Cause.** That release's tombstone says neither why the replica went, nor who was left. The range may have gone on
with the asker, so the tombstone cannot stand in for the dead partner (`disowns` in `internal/store/sweep.go`).

**What failed.** Taking any tombstone's word lets false routes delete a true voter, as the first fix of
merged-leftover did. A tombstone without a committed entry mostly means a merge. But that release wrote the same
for a replica that it swept on the word of routes, or used in a rebuild, so it is no proof either.

**Way out.** Start the dead node. If it is lost, stop the leftover's node, and name both in `meridian range recover`.
It takes a node that has been behind since before the upgrade, so upgrade while `meridian status` is healthy.

**Fix.** The tombstone cannot be migrated, since what it lacks was never stored. But with all partners up a leftover goes without it, and
finalizing already needs every node up. So at level 1 each heartbeat says whether the node has such a tombstone, and names a replica that
has had no leader since the process began, or for 3 s. While there are both, on any nodes, `meridian upgrade finalize` refuses and names
the node and the range. A cluster that never ran 0.1.0 is never held up.

**A gap in that fix,** found by reading. A replica that had a leader, but had yet to apply a split of that time, was not named. Now one
is named until it has first caught up with its leader. `TestAReplicaThatHasNeverCaughtUpIsNamedAsALeftover` shows that. The stopped
range itself was never staged.

**Tests.** `TestALeftoverBesideAnOldTombstoneIsNamedUntilItHasGone` in `internal/store`, and
`TestFinalizingNamesAReplicaThatMayBeLeftOverFromTheFirstRelease` in `internal/placement`, each with a mutant. Neither runs release 0.1.0:
the first rewrites a tombstone in its format.
