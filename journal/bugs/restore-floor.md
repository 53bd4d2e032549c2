# restore-floor: timestamps go back across a restore under slow wall clocks

**Status:** open.

**How it showed.** Every wall clock was stepped back by a minute, which the group rode out. Nobody wrote
for 25 s, and the group was then restored while the storage nodes ran on. Timestamps went back by 15 s,
and a snapshot that had read a balance of 100 now read 0.

**Cause.** A restore starts above the wall clocks, and above the timestamps that storage nodes report.
They report only those that they have stored (`internal/store/recoveryreader.go`), though a running node
has taken one from the oracle within the last 10 s.

**What may fix it.** A running node should also report the oracle's time as it knows it.
[restore-slow-clocks](restore-slow-clocks.md) is the case that would remain.

**Tests.** `TestARestoreStartsAboveATimestampThatStorageNodesHaveServed` in
`internal/lab/checks/safety/restore_floor_test.go` is marked as expected to fail.
