# hold-on-collected-snapshot: after a restore, a hold was accepted on a snapshot that was gone

**Status:** fixed.

**How it showed.** A restore that lacked the latest roll took the safe point back. `gc hold` and PD's `UpdateServiceGCSafePoint` then accepted a snapshot that the nodes had collected, and its reads failed as too old.

**Cause.** A hold was compared only with the safe point.

**Fix.** Heartbeats say how far each node has collected. A hold on a snapshot from before such a recovery, or from before the cluster [moved in](../moving-in.md), is refused if it is below that,
and is put off until every range has reported. Both ways to set a hold share that code. `meridian gc` shows a restored hold below it as lapsed.

The first design asked for every range only while deletions were held. But an operator can resume them beside a silent range, so resuming now logs which snapshots stay in doubt.
Raising the safe point to the nodes' figure would have been simpler, but one stolen certificate could then have had every snapshot deleted.

**Cost.** Setting a lost hold again waits for the ranges. A thief can have a hold on such an old snapshot refused, but no later one. Nodes of 0.2.0, and TiKV, do not say how far they have collected.

**Tests.** `TestNoHoldIsSetOnASnapshotThatWasCollectedBeforeARestore` with four mutants, and `TestNoHoldIsSetOnASnapshotThatTheOldCoordinatorHadCollected`.
