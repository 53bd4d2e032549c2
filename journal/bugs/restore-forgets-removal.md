# restore-forgets-removal: a restore took back a node whose removal had been confirmed

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** The members were cut off from the storage nodes, and `node remove` succeeded. All members were
then lost. After the restore, the node joined again under its ID.

**Cause.** The command waited until every member had the entry, but a restore has no member's log. Drains were
confirmed in the same way, and the removal that ends a drain waited for nothing.

**Fix.** An operator's change to a node is committed at once, since a removal may be what lets the roll settle.
It is confirmed once a settled roll has it. So is the refusal that says that a node has been removed already. The
list of nodes marks a removal that the roll lacks, and `meridian drain` waits for that mark to go.

**What failed.** At first the command also waited for the roll when it left the nodes free to return. An existing test
does that with every keeper stopped, and never got an answer. Such a removal shuts nobody out, so it waits as before.

**Cost.** Each such command waits for one roll. With over half of the keepers still away, it exits with 3 after 30 s.

**Tests.** `TestWhateverWasToldSurvivesEachRecoveryThatClaimsToKeepIt` in `internal/placement`, and
`TestADrainIsNotOverWhileARestoreCouldUndoTheRemoval` in `internal/cli`.
