# node-panics-without-inodes: a node that could not make its next log panicked, and never said why

**Status:** fixed. An independent check of commit 25aa22c0, by a model, found it.

**How it showed.** A node's file system ran out of inodes amid writes. The node ended with `fatal error: sync: unlock of unlocked mutex`, and no error in its log. No write was lost.

**Cause.** Pebble's `rotateWAL` panics if it cannot make the file. It calls neither `Fatalf` nor `BackgroundError`, and a deferred unlock then fails, so no `recover` can help.

**Fix.** `newLogsFS`, under Pebble, ends the process with the error and its remedy. A lack of file descriptors takes the same path, since Pebble cannot go on there either.

**Cost.** None: the process ended before, too. By reading, Pebble also panics if the old log cannot be closed or the directory cannot be synced at that moment. That was not seen, and is not caught.

**Test.** `TestALogThatCannotBeMadeEndsTheProcessWithItsReason`.
