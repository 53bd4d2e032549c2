# kit-shares-its-directory: two processes on `nodekit` could use one directory

**Status:** fixed.

**Found by** a model, by reading.

**How it showed.** Only in a test: `Join` took a directory that was in use. Two processes would then have one node's ID, write the same files, and could each cast its vote.

**Cause.** The kit took no lock, and the example takes none of its own.

**Fix.** `Join` takes a flock on `meridian-node.lock`, which `Close` frees. It is not on the directory itself, since some engines lock that. A second process of the example now ends with "another node is using" its directory.

**Cost.** One more file. The kit needs a system with flock. A program that calls `Join` again must first close the earlier `Node`, as `Run` does.

**Test.** `TestADirectoryHasOneNodeAtATime` in `nodekit`.
