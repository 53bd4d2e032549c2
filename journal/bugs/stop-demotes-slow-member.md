# stop-demotes-slow-member: stopping one member during another's slow write left no majority

**Status:** fixed. No release had it.

**Found by** an independent check of the fix of [reboot-beside-full-disk](reboot-beside-full-disk.md), by a model.

**How it showed.** One sync of a follower took 6 s, and the other follower got SIGTERM meanwhile. Timestamps stopped for 33 s, and with a storage node down too, until the check gave up after 73 s.

**Cause.** That fix demoted a member whose write had been stuck for 3 s if another was stopping, as is done with one that has vanished. But such a write is likely to end before the other is back.

**Fix.** A member that is heard is demoted only after 10 s without a write, whoever stops.

**Cost.** A clean reboot within 10 s of another's disk filling now takes a recovery, of about 40 s. Beside a dead member it takes none.

**Test.** `TestAStopDuringAnothersSlowWriteCostsNoVote`, in groupsim.
