# disk-lost-across-restore: after a slow restore, the ranges of a lost disk wait for an operator

**Status:** fixed. A generation that begins from [the roll](../roll.md) knows of every rebuild, so no range waits for a witness. If the lost disk
could have held the only word of one, the command itself asks for that node, and `--disk-lost` gives its disk up ([named-survivor](named-survivor.md)). If no empty node replaces it, a node that has restarted
may still wait for it as a notary, until `meridian node remove`: a machine that is off may have an intact disk. The rest of this entry is from before that.

**How it showed.** `meridian-lab torture --duration 15m --members 5 --no-tls --seed 2603836568` failed for
liveness after 307 s. Storage node 4 was given an old disk, and set it aside. Within a second all members lost
theirs, and were restored 43 s later. An empty node then took node 4's address. No range that named node 4 got a
route, although each had a leader and two current replicas. No write was lost, and no answer was wrong.

**Found by** torture.

**Cause.** After a restore, a range waits until each of its nodes is heard or removed, since that node may be the
only witness of a rebuild ([restore-before-rebuild](restore-before-rebuild.md)). An outage of under 40 s spares
it the wait, and this one was longer. P8 says so, but torture runs no `node remove` for it. When the kept disks were
started again, `status` named `meridian node remove 4`, and all 31 ranges were healthy 8 s after that command.

**Why it is not fixed.** The restored members and the other nodes hold just what they would hold if those nodes
had been cut off, their ranges rebuilt on node 4, and its machine then started on the wrong disk. Ending the wait
then serves old data. A disk that is proved old shows no more than an empty one: the proof is that a later disk
has existed, and not that it is gone. Only an operator knows that.

**Tests.** `TestRangesServeAfterARestoreThoughADiskWasLostAcrossIt` in `internal/lab/checks/safety`. Its twin, in which serving would be wrong, is
`TestARestoreWaitsForTheOnlyKeeperThatKnowsOfARebuild`.
