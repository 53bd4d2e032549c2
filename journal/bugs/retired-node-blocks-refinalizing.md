# retired-node-blocks-refinalizing: a restore still undid finalizing, if its backup listed a node that was retired since

**Status:** fixed.

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** A backup from before finalizing was restored while the storage nodes were off. The members stayed at level 1, where dead notaries are not replaced.
After two nodes had died in turn, every key stopped, although `status` had said that one could be lost. 2 of 2 runs. The control passed.

**Cause.** A hole in the fix of [restore-undoes-finalizing](restore-undoes-finalizing.md). The leader finalized again by the ordinary way, which waits for every node in its records.

**Fix.** Once most certificates' nodes show the new level on their disks, a restored leader does not ask the others. Those checks were passed when the upgrade was first finalized.

**Cost.** None known. If half of the backup's certificates have been retired, the operator must still remove those nodes, since fewer must not be able to finalize.

**Test.** `TestARestoredGroupFinalizesAgainBesideARetiredNode`.
