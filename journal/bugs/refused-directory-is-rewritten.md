# refused-directory-is-rewritten: a node rewrote a directory of a newer format before it refused it

**Status:** fixed. Releases 0.1.0 and 0.1.1 cannot change, and still do it. The newer release serves from the directory afterwards.

**Found by** an independent check of upgrades, by a model.

**How it showed.** A node that was rolled back after finalizing exited with the right message. By then 2 files were gone or changed, and 4 were new.

**Cause.** The node opened Pebble for writing, which replays, flushes and deletes the log, and only then read the format.

**Fix.** The format is read in the read-only pass that already looked for damage (`engine.OpenIf`). It comes before that search, which could
take a later format for damage, and before unfinished copies are deleted.

**Cost.** None.

**Test.** `TestADirectoryOfAnotherFormatIsRefused`, which now compares every file.
