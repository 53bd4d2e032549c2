# old-disks-overwrite-restore: old members overwrote a restored directory

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** After a restore on one member, the other two started with their old directories. They admitted it into the old generation, which the keepers refused, so no timestamp was served.

**Cause.** A founding log outranked no other log, and took any admission.

**Fix.** If the keepers have promised a restore, its member joins no earlier generation, and says whose directories to move aside. A restore without a roll still gives way.

**Cost.** None.

**Test.** `TestOldMembersDoNotOverwriteARestoredDirectory`.
