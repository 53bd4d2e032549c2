# blocked-log: a log that nobody reads stops Raft

**Status:** fixed.

**How it showed.** With one follower's standard error full, `status` said HEALTHY. When the leader then died, timestamps stopped until
the pipe was read: 17 s in both of two runs. A storage node did the same, and died of SIGPIPE if the pipe was closed.

**Cause.** slog wrote straight to standard error, from Raft's loop and under locks.

**Fix.** Lines wait in a queue of 1 MiB (package `logqueue`), and any beyond that are dropped and counted. SIGPIPE is ignored. An operator's action
waits up to 5 s for its audit line to be written, and is otherwise refused. A process that ends waits up to 2 s for its last lines.

Waiting a few milliseconds for each line was weighed and rejected: a reader that is merely slow would then slow every election.

**Cost.** A panic or SIGKILL can lose the lines of the last moment, which the writing goroutine had yet to take.

**Tests.** `TestServersWhoseLogsNobodyReadsGoOnServing` in `internal/lab/checks/drill`, and package `logqueue`.
