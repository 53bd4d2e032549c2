# backup-overwrites-device: `backup` overwrote a disk without asking

**Status:** fixed.

**Found by** an independent attempt to break [the fix for streams](backup-to-stream-lost.md), by a model.

**How it showed.** `meridian backup /dev/loop0` exited 0, and the file system there had lost its superblock.

**Cause.** That fix took whatever is not a regular file for a stream, and asks nothing before it writes to one.

**Fix.** A block device is refused.

**Cost.** None.

**Test.** `TestABackupOverwritesNoDisk`.
