# turn-lapses-in-long-commit: a large transaction lost its turn in the middle of its commit

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** An `Update` of 20,000 rows took 6.5 s to lock them over a slow link. Its last key was updated twice a second by others. It lost all 7 tries, in 2 of 2 runs.

**Cause.** A turn was renewed only while the caller's function ran. The place at the busy key expired 3 s into the commit.

**Fix.** It is renewed through the commit too. The scene's transaction then committed at its third try.

**Cost.** Others wait for such a commit, for up to the 10 s of a turn.

**Test.** `TestATurnIsRenewedDuringALongCommit`.
