# disk-size: a storage node reports 1 TB, whatever its disk has

**Status:** open.

**How it showed.** A node on a disk that was 85% full was listed as 0% full. Three ranges of 176 MB were
moved to a node that had 300 MiB, and filled it. With an unfinished copy on the full disk, the node could
not start. `deploy/kubernetes.yaml` gives each node 100 Gi.

**Cause.** A node reports its configured capacity until under 256 MiB are really left
(`internal/store/session.go`). It takes a copy without looking for room. It deletes unfinished copies
only after Pebble has opened, which needs space (`internal/store/disk.go`).

**What may fix it.** Report the real disk, refuse a copy for which there is no room, and delete
unfinished copies first. The lab's nodes then need a stated disk, or tests will depend on how full the
host's own disk is.

**Tests.** `TestADiskThatIsNearlyFullIsNotCalledEmpty` in `internal/store/disk_size_test.go` is marked as
expected to fail. It covers the reported size. The other two parts have no test in the repository.
