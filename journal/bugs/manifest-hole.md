# manifest-hole: one damaged file made a storage node serve old data as current

**Status:** fixed.

**How it showed.** After one bit of a node's MANIFEST was flipped, a balance read 200 although 300 had
been acknowledged. So it did with a MANIFEST that was one byte short, or without an older write-ahead
log. Without the empty file `marker.manifest.*`, the node deleted all its intact tables.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Pebble takes a bad record for the end of the MANIFEST, misses no log, and replays the newest
log on top of what is left. Stamps prove only the last write. Pebble then deletes each table that it
does not know.

**Fix.** Each batch sets a key with its own number and deletes its predecessor's, so a hole leaves two
(`internal/store/damage.go`). A copy's table is ingested together with such a batch (see bulk-removal).
A start first opens the directory read-only. It sets it aside if the chain is broken, or if a table that
the MANIFEST lacks has later writes than the database. It refuses data that has no marker file.

A member's log has a checksum on each line, and its file of routes is a cache. But a line that was
removed, as an operator might after "corrupt at line 5", could leave an overwritten entry in a log that
counted as verified. Each line now names the stamp of the line before.

Two limits remain. A hole among batches that 0.1.0 wrote goes unnoticed if it has no synced batch, and a
node makes one every 2 s. And a lost table that holds just one synced batch, with nothing written after
it, looks like a crash: the stamps expose the disk, but that table has been deleted by then.

**Second reader.** A directory that 0.1.0 had written last still gave old data after the same damage. Now
each synced batch that is later than the tables must be found in a log (`checkCounts`). No honest crash
passed for damage, in 360 random crashes of a busy disk, some during a recovery. Nor did one when three
real nodes were killed together 15 times under load, while they and the members went from 0.1.0 to this
version, back, and forward again. A bad block that a read or an outgoing copy met gave no wrong answer.

**Cost.** Two small keys in each batch, and a start reads the logs three times. Version 0.1.0 ignores
both the new keys and the new field of a member's line, so a rollback still works.

**Tests.** `TestNoDamagedFileGivesOldDataOrDestroysATable` in `internal/store` deletes, cuts, flips,
zeroes and puts back each file after each of 11 steps, about 2,200 cases.
`TestNoPowerCutIsTakenForDamageOrLeavesHalfABatch` cuts the power throughout the same steps.
Beside them are `TestRepeatedCrashesOfABusyDiskAreNotTakenForDamage` and
`TestAHoleAmongBatchesWithoutLinksIsFound`.
`TestNoDamagedLogPassesForCurrent` is in `internal/consensus/member`. With real processes there are
`TestAFlippedBitInTheManifestGivesNoOldValue` and the others in
`internal/lab/checks/safety/damagedfiles_test.go`.
