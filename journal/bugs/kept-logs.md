# kept-logs: a node's return makes the others load all that it missed

**Status:** open.

**How it showed.** A node was away while each of 128 ranges took 12 MiB of writes. When it returned,
another node's memory rose by 1.0 to 1.3 GB. A real node has thousands of ranges.

**Cause.** Each range keeps up to 16 MiB of log for a node that is away, and loads all of it when it
wakes (`loadLog` in `internal/store/disk.go`). The bound in `internal/store/backlog.go` covers only logs
that are longer than that.

**What may fix it.** Read entries from the disk as they are sent, or wake ranges only while the logs in
memory are within a budget for the node.

**Tests.** `TestANodesReturnDoesNotFillTheOtherNodesMemory` in `internal/store/catch_up_test.go` is
marked as expected to fail. It counts the bytes that are loaded, in a scene of 288 MiB. A fix with a
larger budget must enlarge the scene.
