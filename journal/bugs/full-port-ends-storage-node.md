# full-port-ends-storage-node: callers took the descriptors that the database needed

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** With 512 files and 640 gateways, storage nodes exited with "too many open files", one after another.

**Cause.** Callers got seven eighths of the limit. The last eighth had to hold about 25 files of the process, at least 64 tables, and a connection to each peer.

**Fix.** Callers and dialled connections together leave a sixteenth of the limit free, and 128 more. `Dialer` counts what it opens, and closes a caller's
connection first if the port is full. That holds for every kind of server. [One budget](../one-budget.md) has the options.

**Cost.** A limit of 512 has 352 places in place of 448, less the peers. From 2,048 on, only many peers reduce them. Tables that open iterators keep
beyond Pebble's cache are not counted, and have only the slack.

**Test.** `TestAPortOutlastsOverloadWithinItsBudgets/callers`, and its mutant.
