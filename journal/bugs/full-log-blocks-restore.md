# full-log-blocks-restore: one storage node's full log stops `restore`, which hides the reason and speaks of theft

**Status:** fixed.

**Found by** an independent check of the fixes of the audit log, by a model.

**What it takes.** TLS; all members and one of three nodes lost; a second node's log on a full file system. Its data disk is sound.

**How it showed.** `status` said HEALTHY beforehand. `restore` exited 1: the node "has yet to promise the new generation ... only if you know it to be false,
as after a theft, add --ignore-store". The node's own log cannot say why either. 2 of 2 runs. The control passed, and 92fad4cc restores beside the full log.

**Cause.** A keeper refuses an admin's request for a promise if it cannot audit it. `restore` threw that answer away.

**Fix.** `restore` and `recover` print why the call failed, which here names the log and the remedy.

**Cost.** The restore still waits until that log has room. A promise can stop a running group, so it must not be made unaudited.

**Test.** `TestARestoreSaysWhyAKeeperHasNotPromised` in `internal/recovery`.
