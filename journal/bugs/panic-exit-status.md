# panic-exit-status: systemd never restarts a process that has panicked

**Status:** open.

**How it showed.** A storage node's disk was full when Pebble began a new write-ahead log. Pebble
panicked, and the process exited with status 2. Under the units in `deploy/` it would stay stopped after
space had been freed.

**Cause.** The units have `RestartPreventExitStatus=2`, because 2 means bad input. It is also Go's status
for every panic, and for every fatal error of its runtime.

**What may fix it.** Drop that line from the units, or keep the two statuses apart.

**Tests.** `TestSystemdWouldRestartANodeThatAFullDiskHasStopped` in
`internal/lab/checks/safety/exit_status_test.go` is marked as expected to fail.
