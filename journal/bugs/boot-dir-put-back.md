# boot-dir-put-back: a boot directory on the data's volume verified an old disk

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** A volume with both the data and `MERIDIAN_BOOT_DIR` was put back by 4 s, without a reboot. The old disk voted, and a confirmed hold was lost.

**Cause.** [The earlier fix](boot-dir-on-disk.md) compared only the kernel's boot ID.

**Fix.** Unless that directory is on a tmpfs or a ramfs, each process has a boot ID of its own. It then believes no earlier marker, and logs a warning. Refusing to start would have stopped running installations.

**Cost.** There, each restart counts as a reboot. The lab keeps its machines' memory in ordinary directories, which many tests copy and rename, so it sets `MERIDIAN_TRUST_BOOT_DIR`.

**Test.** `TestOnlyAMarkerInMemoryOutlastsItsProcess`.
