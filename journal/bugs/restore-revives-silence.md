# restore-revives-silence: a restore brought back a silence that had ended, so `node remove` gave up a node that was away for 3 s

**Status:** fixed.

**Found by** an independent check of recovery, by a model.

**How it showed.** The backup was from while a node was down. After the restore, that node was a few seconds late. It was listed as silent for 31 s, and could be removed. 2 of 2 runs; the control passed.

**Cause.** A leader went on from the logged silences, whatever generation had written them.

**Fix.** A plan leaves them out, unless its source is a log that has the newest roll.

**Cost.** After such a recovery or restore, the waits before a dead node's removal and repair begin again.

**Test.** `TestARestoreRevivesNoSilence`.
