# boot-dir-on-disk: a rollback marker that was put back with its disk verified that disk

**Status:** fixed.

**How it showed.** By reading, and then in a test. `MERIDIAN_BOOT_DIR` is on the same disk as the data,
and the machine boots from an old snapshot. A member whose log lacked three writes then counted as
verified, and so would vote at once. A storage node likewise found a marker that matched its old disk.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The code relied on a reboot to empty the directory, and nothing checked that it had.

**Fix.** A file beside each marker holds the kernel's boot ID. A marker from another boot is deleted
before it is read, so the start is unverified, as it would be with a directory in memory
(`internal/machine/bootdir.go`). Members and storage nodes share that code.

A directory that is put back under a kernel that has not rebooted still looks like a machine that was
restored with its memory. docs/promises.md keeps that part of its assumption.

**What failed.** Refusing a directory that is not on a tmpfs would close that case too. But it would stop
installations that run today, and the lab keeps each simulated machine's memory in an ordinary directory.

**Second reader.** A marker that 0.1.0 had left, or whose ID file a crash had emptied, was trusted in any
boot, although docs/promises.md said otherwise. It is now deleted if its file is older than the boot. That
rests on the wall clock, and only until this version has started once. Real members and nodes went from
0.1.0 to this version, back, and forward again, and each time served again.

**Cost.** One small file for each marker. A container that is given a new boot ID at each start has only unverified starts
after a crash, and for a member after any stop.

**Tests.** `TestAMarkerFromAnEarlierBootVerifiesNoDisk` in `internal/consensus/member`, and
`TestAStoreMarkerDoesNotOutlastItsBootEvenOnADisk` in `internal/machine`. Both change the boot ID in
`Machine`. No kernel was rebooted. `TestAMarkerWithoutABootIDIsJudgedByItsAge` is in `internal/machine`.
