# restore-overwrites-later-roll: a restore beside switched-off keepers forgot a revocation that they all held

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** An admin was revoked after the backup. A power cut took the members' disks, and the backup was
restored while the storage nodes were still off. The plan said that revocations were not affected. With every node
running again, the revoked admin paused the cluster.

**Cause.** The new leader replaced the keepers' rolls without reading them. The plan spoke as if it had read one.

**Fix.** A leader first reads any roll of an earlier generation whose exclusions differ from its own, and commits the
revocations that its log lacks (`internal/roll/missed.go`). The plan says what silent keepers may hide. Keepers could
instead refuse the new roll, but one whose own was signed by an expired certificate would then refuse for ever.

**What is left.** [Removals](restore-beside-off-keepers-forgets-removal.md) took a second fix. A keeper of an earlier release does not show its roll.

**Cost.** One more call to each such keeper.

**Test.** `TestALeaderTakesTheRevocationsOfARollThatItsRecoveryMissed` in `internal/roll`.
