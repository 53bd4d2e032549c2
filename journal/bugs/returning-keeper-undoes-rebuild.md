# returning-keeper-undoes-rebuild: the keeper that knew of a rebuild ended the wait without telling

**Status:** fixed. An independent check of 917675b2, by a model, found it.

**How it showed.** A backup from before a rebuild was restored while the one keeper that knew of it was off. Every range rightly waited. The keeper was started with its
own disk, as `status` asked, and the two nodes that had been given up served the value from before the rebuild.

**Cause.** A keeper's heartbeat had no lists, which `SettledRecords` took for "knows of no rebuild", as it does of TiKV. The keeper's own check asks the leader for the rebuild
that it knows, and a leader says that only in a generation that began from a roll. Such a generation never waits for a keeper, so the check could not fire where it was needed.

**Fix.** A keeper testifies as a storage node does. From the first roll that has a rebuild's ballot it derives the muster: the older nodes that are not given up. It stores that,
and sends it in each heartbeat and to a recovery. The leader shuts out or accuses the nodes that a muster leaves out, as before. It now also keeps a witness of either kind
unaccounted for while such a node is let in, and one that can keep the roll and sends no lists. `status` names the nodes to stop and remove.

**Rejected.**

- Telling the known ballot in every generation. Storage nodes share that check, so it would silence the very witnesses, and `SinceID` would hide the rebuild.
- Telling it only to keepers. It is safe, and works with released keepers. But the keeper would fall silent, `status` would go on asking to start it, and the only ways out would
  be another restore or the loss of the rebuild.
- Sending the roll's lost nodes as bans. A ban counts even if the log has the rebuild, so a node whose later drain a restore had forgotten would be shut out.

**Cost.** If ranges wait for a keeper of 0.3.0, they wait until it is upgraded or removed, since it cannot tell. A keeper that first sees a rebuild late leaves the nodes that were
removed meanwhile off its muster. If the log lacks that rebuild, those are shut out too.

**Tests.** `TestAWitnessOfEitherKindKeepsTheNodesOutThatARebuildGaveUp` plays three scenes with each kind of witness. Before the fix, all three failed with a keeper, and none with a
storage node. `TestAKeeperIsAccountedForOnlyByWhatItTells` and `TestADiskFindsTheMusterOfItsLastRebuild` have mutants. `spec/keepers.pml` has `someWitnessTells`, which takes the whole
wait as one step, and so checks the rule and not the order of its messages.
