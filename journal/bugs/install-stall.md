# install-stall: catching up with one full range stops a node for seconds

**Status:** open.

**How it showed.** A restarted node needed a copy of a range of 6 million rows. Its loop stopped for
seconds, and its memory rose to 1.5 GB. After 3 s of silence its peers take it for dead.

**Cause.** A copy that replaces a replica waits in memory, and `install` in `internal/store/install.go`
puts it into the turn's batch key by key. Only a new replica's copy goes into a table file.

**What may fix it.** Stream every copy into a table file, and install that atomically, which also ends
[voter-never-catches-up](voter-never-catches-up.md).

**Tests.** `TestCatchingUpWithAFullRangeDoesNotStopTheNode` in `internal/store/catch_up_test.go` is
marked as expected to fail. It counts the bytes that pass through the node's write-ahead log.
