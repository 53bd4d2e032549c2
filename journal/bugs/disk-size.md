# disk-size: a storage node reports 1 TB, whatever its disk has

**Status:** fixed.

**How it showed.** A node on a disk that was 85% full was listed as 0% full. Three ranges of 176 MB were
moved to a node that had 300 MiB, and filled it. With an unfinished copy on the full disk, the node could
not start. `deploy/kubernetes.yaml` gives each node 100 Gi.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A node reports its configured capacity until under 256 MiB are really left
(`internal/store/session.go`). It takes a copy without looking for room. It deletes unfinished copies
only after Pebble has opened, which needs space (`internal/store/disk.go`).

**Fix.** All three are in `internal/store/space.go`. A node reports the size and use of its file system,
unless `--capacity-bytes` is given or its ranges declare sizes, as in a trial. It refuses a copy that would
leave under 256 MiB, before the copy begins and at each chunk. And it deletes unfinished copies before Pebble
opens. A copy may now exceed 16 GiB while 5% of the disk stays free, so a range that cannot be split is
repaired at any size.

**Cost.** Other files on the same file system now count. A node on a disk that is 85% full gets replicas only
for repairs, and none at 95%. The lab states 1 TB for nodes that share the host's disk. A copy's manifest has a
new field.

**Tests.** `internal/store/disk_size_test.go` has one for each part. The three in
`internal/lab/checks/safety/small_disk_test.go` use real processes and a small file system, and run only when
named.

**Second reader.** The tests on real, small file systems passed, and reading found no flaw.
Unfinished copies were already deleted at each start, so doing it earlier loses nothing. Release
0.1.0 ignores the manifest's new field, and copies ran during an upgrade from it.
