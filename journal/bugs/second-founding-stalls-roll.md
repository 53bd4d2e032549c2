# second-founding-stalls-roll: new keepers refused every roll after a rehearsal

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A cluster was founded twice with the same `--cluster-id` and `--ids-above`, on the same machines, with every directory emptied in between. The new keepers refused every roll.
After 30 s the time in timestamps stood still, and the loss of one member then stopped them.

**Cause.** A keeper's rollback marker is named by the cluster's ID and the node's, and the second founding repeated both. Each keeper took its empty disk for one that had been put back.

**Fix.** The marker holds the founding, and binds no node of another. An offer of the roll names the founding too. Otherwise a keeper on a rehearsal's directory would store the real
cluster's rolls, or show the leader a later one of its own.

| option | why not |
|---|---|
| Put the founding into the marker's name | An upgrade would lose the marker, and so hide a disk that was put back meanwhile. |
| Drop the marker when a node takes a new ID | It needs a step in each kind of node, and leaves the offers. |
| Take a missing founding for another one | A storage node's disk that is put back to before its first fence has none, and so has every marker of 0.3.0. |

The storage node's own marker has the same kind of name. It holds stamps that are signed with the disk's secret, so another disk's proves nothing, and it was left alone.

**Cost.** None was found.

**Tests.** `TestAMarkerBindsNoNodeOfAnotherFounding` and `TestAKeeperTakesNoRollOfAnotherFoundingAndShowsItNone`, with three mutants. `init --ids-above` now needs a floor for timestamps,
with which IDs come from the time and seldom repeat. So the first scene is refused at its `init`, and with a floor it passed even on 0.3.0. It was therefore played with members of 0.3.0,
whose IDs do repeat, and only the keepers or storage nodes of the fix.
