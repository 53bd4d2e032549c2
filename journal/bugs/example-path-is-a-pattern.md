# example-path-is-a-pattern: the example engine forgot its replicas if its path had a bracket

**Status:** fixed.

**Found by** a model, by reading.

**How it showed.** In a test, an engine that was opened again in the directory `disk[1]` found none of its files. A node would have kept its ID, and forgotten its data and votes.

**Cause.** It found the files with `filepath.Glob`, which took the directory's name for a pattern.

**Fix.** It lists the directory.

**Cost.** None.

**Test.** `TestADirectorysNameIsNoPattern` in `examples/engine`.
