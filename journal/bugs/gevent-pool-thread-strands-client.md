# gevent-pool-thread-strands-client: under gevent, a call from the pool of real threads after the agent's restart stranded the client

**Status:** fixed.

**Found by** an independent check of the clients' fixes, by a model.

**How it showed.** All later calls timed out. No release has this bug: [the new session](../one-owner.md) brought it.

**Cause.** An idle session's thread ended, and its successor became a greenlet of the pool's thread, which does not run between jobs.

**Fix.** [The thread runs until the client is closed.](python-thread-not-restarted-after-main.md)

**Cost.** A process's very first call must still not come from that pool, as in 0.3.0.

**Test.** `TestClientsOutlastMishaps/Python/shortages` in `internal/lab/checks/agenttest`. It demands that the thread outlasts an idle
connection.
