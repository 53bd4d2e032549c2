# gevent-fork-repeats-timestamps: under gevent, calls that had been answered at a fork returned in both processes

**Status:** fixed.

**Found by** an independent check of the clients' fixes, by a model.

**How it showed.** Eight greenlets waited for timestamps while a ninth started a process. All 160 timestamps were returned in parent and
child. The client of 917675b2 repeated 91.

**Cause.** All calls of one Answer are settled before any caller runs. If the first of those forks, the child has the others' outcomes. We
had thought of this, and wrongly judged it the same as a fork just after the return.

**Fix.** A blocking call compares the process's ID after its wait, and fails in a child.

**Cost.** One more `getpid`. A Future that was done before the fork is still done in both, like any variable.

**Test.** `TestClientsOutlastMishaps/Python/greenlets` in `internal/lab/checks/agenttest`.
