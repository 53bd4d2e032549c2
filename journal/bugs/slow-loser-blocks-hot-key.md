# slow-loser-blocks-hot-key: a transaction of over 3 s stopped a busy key at each try

**Status:** fixed.

**Found by** an independent check of [turns](../turns.md), by a model, before they were released.

A second check found [slow-update-blocks-key](slow-update-blocks-key.md) by itself. That entry has the cause, the fix and the test.
