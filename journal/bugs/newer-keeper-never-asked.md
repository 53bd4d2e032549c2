# newer-keeper-never-asked: after a restore in a large cluster, a removal or revocation could stay forgotten

**Status:** fixed.

**Found by** an independent reading of [an earlier fix](restore-ignores-newer-keepers-removal.md), by a model. A second check, by a model, showed the first case on 19 real nodes, in 2 of 2 runs.

**How it showed.** After a restore that heard too few keepers, a node that had since become a keeper was never asked for its roll, unless the new generation chose it too. And once 30 keepers had unverified claims, the next one's were dropped without a word.

**Cause.** The leader asked only keepers that it knew of. The bound on claims counted nodes, of which one certificate can have any number.

**Fix.** After such a restore each leader asks every node once, 15 at a time. Beyond 30 keepers, a claim joins that of a node with the same certificate name, and a new name always gets room.

**Cost.** One call to each node in each term of such a generation. The log can keep 32 KB for each further name. A name still has at most 256 revocations in one claim.

**Test.** The case "newer, unused" of `TestWhoseWordALeaderTakesForAMissedRoll`, and `TestManyClaimsCrowdOutNoOther`.
