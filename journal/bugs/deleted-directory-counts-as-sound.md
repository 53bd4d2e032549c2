# deleted-directory-counts-as-sound: a node whose directory was deleted went on confirming writes

**Status:** fixed.

**Found by** an independent check of the storage node, by a model.

**How it showed.** 30 s after its `--data` was deleted, a node still led, and `status` said HEALTHY. With another node down, a write was
confirmed that only one disk had. A member went on in the same way.

**Cause.** The kernel syncs a deleted file without an error, and both servers only ever synced the log that they had open.

**Fix.** Each sync of a log also checks that its path still names that file (`machine.Anchored`). A storage node then exits, as after any
failed write. A member treats it as a failed disk, and writes its whole log anew if the directory is there. Watching the directory on a timer
was considered first. That would have confirmed writes until the next look, and missed `rm *.log`.

**Cost.** Two `stat` calls for each sync. A server whose directory is moved while it runs now stops too.

**Tests.** `TestANodeStopsOnceItsFilesAreGone` and `TestNoWriteIsConfirmedIntoALogThatIsGone`.
