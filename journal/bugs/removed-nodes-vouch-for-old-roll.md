# removed-nodes-vouch-for-old-roll: a restore believed storage nodes that knew of their removal

**Status:** fixed. An independent check of the fixes, by a model, found it.

**How it showed.** All three storage nodes were off, and were given up. They started, were told of their removal, and exited. The members' site then lost power, and the old nodes
started again. A restore elsewhere believed their last roll, and asked only for `--switched-off`. When the power returned, two groups gave timestamps, and served one key with two values.

**Cause.** [A keeper stores its removal](refused-keepers-vouch-for-old-roll.md), and tells a recovery. A `meridian-store` did not. Its mark `Retired` is no substitute, since a node
that has a replica never sets that, and nor does one that is refused while it joins.

**Fix.** A storage node syncs a note when it is refused as removed, whether it joins, runs or shuts down. It drops the note when a leader takes it in again. The note is a key of its own,
which older releases never read. Like the roll, it is not among the counted writes, since the node may have no incarnation yet, or may have announced its last write.

**Cost.** One sync as a removed node exits. A recovery whose newest roll lacks that removal asks for the members' disks and the time.

**What is left.** Nodes that were [never told](untold-keepers-vouch-for-old-roll.md), or that were told while they ran an older release.

**Test.** `TestANodeTellsARecoveryOfItsRemoval`, which has a mutant. In the check's scene the restore is now refused, and asks for `--disk-lost`.
