# emptied-boot-dir-costs-recovery: after its marker was deleted, a member took a plain restart for a reboot

**Status:** fixed. An independent check of commit 25aa22c0, by a model, found it.

**How it showed.** A member's boot directory was emptied, as systemd's `RemoveIPC` does. Later another member died, and this one restarted. Timestamps stopped for 33 to 37 s, against 2 s.

**Cause.** The member went on writing to the unlinked file.

**Fix.** Before each move of the marker, `RemakeIfDeleted` makes it again, with the number that the unlinked file has. So it says just what it would have said without the deletion. The new file is locked and filled first, and then linked, which never replaces a marker that another copy of the member has made meanwhile. A marker that was only moved is still written to, and not made again: it could come back, and would then verify an old disk.

**Cost.** One `fstat` for each write of a member's log. A restart before the next write still counts as a reboot. Storage nodes do not make their markers again, so there the next start counts as a reboot.

**Test.** `TestADeletedMarkerIsMadeAgainAndVerifiesOnlyTheLatestDisk`, and `TestAMarkerThatAnotherProcessHasMadeMeanwhileIsLeftAlone`.
