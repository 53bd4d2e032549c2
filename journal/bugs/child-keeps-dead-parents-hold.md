# child-keeps-dead-parents-hold: a dead gateway's hold lasted as long as its forked child

**Status:** fixed.

**Found by** an independent check of the clients' fixes, by a model.

**How it showed.** A Rust gateway forked a worker, took a hold and was killed. 90 s later that hold still stopped all collection. Python did
the same after a fork in C.

**Cause.** The child has a copy of the parent's socket, so the agent saw no end. The client cannot close that copy safely, since the child
may have reused its number.

**Fix.** The agent watches the process that has made each connection with a pidfd, and closes the connection when it ends. That covers every
client.

**Cost.** One more descriptor for each connection. A caller in another PID namespace cannot be watched.

**Test.** `TestClientsOutlastMishaps/Python/orphan` in `internal/lab/checks/agenttest`.
