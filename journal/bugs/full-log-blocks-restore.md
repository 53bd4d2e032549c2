# full-log-blocks-restore: one storage node's full log stops `restore`, which hides the reason and speaks of theft

**Status:** open.

**Found by** an independent check of the fixes of the audit log, by a model.

**What it takes.** TLS; all members and one of three nodes lost; a second node's log on a full file system. Its data disk is sound.

**How it showed.** `status` said HEALTHY beforehand. `restore` exited 1: the node "has yet to promise the new generation ... only if you know it to be false,
as after a theft, add --ignore-store". The node's own log cannot say why either. 2 of 2 runs. The control passed, and 92fad4cc restores beside the full log.

**Cause.** `handler` in internal/store/rollkeeper/keeper.go answers 409 if it cannot audit an admin's request for a promise. `restore` does not show that answer. By reading.

**A fix, not yet tried.** Print the keeper's reason; the script passes then. Better, also have `status` warn of any server whose log cannot be written.

**Test.** `TestFullLogBlocksRestore`, which is marked as expected to fail.
