# upgraded-keeper-accuses-survivor: an upgraded keeper said that a rebuild had given up every node

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** A keeper of 0.3.0 was the witness that ranges waited for after a restore. It was upgraded, as `status` advised, and then
accused the survivor that had the only copy. No key was served, and `status` said to remove that node. It showed in 4 of 4 runs.

**Cause.** The fix of [returning-keeper-undoes-rebuild](returning-keeper-undoes-rebuild.md) caused it. Release 0.3.0 keeps only a rebuild's
ballot, so the upgraded keeper sent a muster without nodes. That was meant as "not known", and read as "nobody took part".

**Fix.** Such a muster in a heartbeat accuses nobody. The keeper is accounted for once the log has that rebuild, or another witness's muster
of it, and lets in no node which that leaves out.

**Rejected.** Letting `Muster.Excludes` spare everyone. A restore that hears the keeper does not wait for it, so the nodes that were given
up could then have served.

**Cost.** If no survivor can tell, ranges wait until the keeper is removed. A second restore that hears such a keeper still shuts out all
the older nodes.

**Test.** `TestAKeeperThatKnowsOnlyABallotWaitsForAnotherWitness`, with two mutants.
