# restore-revives-maintenance: a restore brought back a maintenance that had ended

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** The backup was taken during a maintenance of 6 hours, which was then ended. After the restore the
node died, and its replica was not replaced.

**Cause.** The roll said nothing of maintenance, since its deadline is on a clock that only the log has.

**Fix.** The roll carries each maintenance's deadline and length. One that has ended stays so, and one that the backup
lacks is kept. A roll of an earlier release leaves the backup's word as it is.

**Cost.** Nothing shows how much of a maintenance had passed, so it can last up to its whole length again. To start or
end one waits for a roll.

**Tests.** `TestARestoreKeepsJustTheMaintenanceThatWasUnderWay` in `internal/placement`, and
`TestARestoreEndsWithTheNodesAsTheyWere` in `internal/lab/checks/safety`.
