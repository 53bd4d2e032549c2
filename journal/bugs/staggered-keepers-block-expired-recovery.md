# staggered-keepers-block-expired-recovery: keepers that went down one by one blocked a recovery, if the roll's signer had expired

**Status:** fixed.

**Found by** an independent check of commit a828c46a, by a model.

**How it showed.** Three storage nodes of three names went down 7 s apart, and then the members, whose certificates expired in the outage and were renewed. All nodes and two members returned. There were no timestamps after 120 s, and `recover` refused too.

**Cause.** No two keepers had the same roll, so none was believed. [An earlier roll was passed over](lagging-keeper-blocks-expired-recovery.md) only beside one that a keeper was believed to have, and not beside the log's own.

**Fix.** Expired rolls that are no later than the log's or the backup's, and of its generation, together show that a roll was committed. They need two names, or the shared one, as a single roll does. Their keepers count as having stored none, so nothing in those rolls is used. One name is not enough, since a thief could then make a first roll that was never committed pass for binding.

**Cost.** Those keepers vouch for no time, so the recovery waits out a whole roll. A keeper that alone has a later expired roll than the log's or the backup's still blocks it until it is stopped. So a restore from an older backup still needs that step.

**Test.** `TestKeepersThatWentDownOneByOneBearOutTheLoggedRoll`.
