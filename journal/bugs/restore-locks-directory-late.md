# restore-locks-directory-late: `restore` found its directory in use only after the keepers had promised

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** A member ran on the empty directory. `restore` failed after 28 s, and had voided every earlier restore by then.

**Cause.** The directory was locked only for the write.

**Fix.** It is locked before the keepers are asked to promise, and until the command ends.

**Cost.** An interrupted restore leaves a directory with a lock file, which counts as empty.

**Test.** `TestARestoreRefusesARunningMembersDirectoryBeforeItActs`.
