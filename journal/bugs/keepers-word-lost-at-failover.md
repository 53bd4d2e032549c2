# keepers-word-lost-at-failover: a witness's muster ended with the leader that heard it

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** A restore lacked a rebuild, and the records of the nodes that it had given up. The one keeper that knew returned, which
ended the wait, and was stopped again. After a handover those nodes were let in. Once their lost peer was removed, they served the value
from before the rebuild. It showed in 3 of 3 runs.

**Cause.** The end of the wait is logged, but the muster behind it stayed in the leader's memory. A storage node's bans were logged, but a
keeper has none, and bans do not cover the nodes that nobody could name.

**Fix.** `SettledRecords` logs the muster of a witness of either kind in the commit that ends the wait for it, if the log lacks that
rebuild. It uses the field in which a restore keeps musters, with the same bounds: three copies, and one for each certificate and kind.

**Rejected.** A muster in every witness's record. With 500 nodes that is 250,000 IDs in the log, and a thief could add the square of
`MaxNodes`.

**Cost.** Up to three records hold a list of the nodes. If two nodes with one certificate know of different rebuilds, only the first to be
settled is logged.

**Test.** `TestASettledMusterOutlastsTheLeaderThatHeardIt`, with a mutant. `spec/keepers.pml` takes the wait and the witness's word as one
lasting step, so the code now does what the model had assumed.
