# deleted-directory-blamed-on-disk: `status` said that a sound disk "hangs or is full"

**Status:** fixed.

**Found by** independent checks of the guards and of slow disks, by models.

**How it showed.** A member's data directory was deleted. `status` said that its disk hung or was full, and advised freeing or replacing it. It said the same
of syncs that took 0.9 s.

**Cause.** The members know only that a write has not ended in time, since a failed one is tried until it succeeds. The messages named two of the causes.

**Fix.** `status`, `ready`, the dashboard, the alert and the log say that writes fail or are slow. The remedy lists the causes, and points to the member's
log, which has the error. The warning's code is still `member-sick`.

**Cost.** A script that matched the old words must use the code.

**Test.** `TestADeletedDirectoryIsNotBlamedOnTheDisk`.
