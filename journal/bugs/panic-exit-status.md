# panic-exit-status: systemd never restarted a process that had panicked

**Status:** fixed.

**How it showed.** A storage node's disk was full when Pebble began a new write-ahead log. Pebble
panicked, and the process exited with status 2. Under the units in `deploy/` it would stay stopped after
space had been freed.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The units had `RestartPreventExitStatus=2`, because 2 means bad input. It is also Go's status
for every panic, and for every fatal error of its runtime.

**Fix.** Both units restart a process whatever its status. The programs' exit codes are unchanged.

**Second reader.** The change was read, and nothing was found.

**Cost.** A unit with wrong flags is started again each second, and logs the same error each time. Units
that are already installed must be replaced.

**Tests.** `TestSystemdWouldRestartANodeThatAFullDiskHasStopped` in `internal/lab/checks/safety`.
