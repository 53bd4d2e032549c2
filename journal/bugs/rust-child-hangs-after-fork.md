# rust-child-hangs-after-fork: a forked child of a busy Rust gateway hung in its first call

**Status:** fixed.

**Found by** an independent check of the clients' fixes, by a model.

**How it showed.** About one fork in 2,000 hung for good. No release has this bug: [a fix](rust-fork-repeats-timestamps.md) brought it.

**Cause.** Every call took a read lock on the session's successor. We had thought only of writers at a fork, but the child's write waits for
the readers too.

**Fix.** A process takes that lock only in its ancestors' sessions, and never in its own.

**Cost.** None: a call has one lock less.

**Test.** `TestClientsOutlastMishaps/Rust/locks` in `internal/lab/checks/agenttest`.
