# uwsgi-workers-repeat-timestamps: under uWSGI, the Python client gave one timestamp twice

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A gateway used its client once while it was loaded, and uWSGI then forked four workers. In about one start of seven, the
first worker gave a timestamp twice, with no error. The others only timed out.

**Cause.** The client learned of a fork from `os.register_at_fork`, which uWSGI does not run. All workers wrote to one connection with the
same serials. The one that had the reading thread took the others' Answers, and counted back from them by the size of its own Ask.

**Fix.** Callers no longer write: see [one owner for each connection](../one-owner.md). The child of a fork has no thread that could use the
parent's connection. Each call compares the process's ID, and makes a new session if that has changed.

**Cost.** None that could be measured: see [the figures](../one-owner.md#the-cost).

**Test.** `TestPythonWorkersOfUWSGIKeepTheOrder`, under a real uWSGI with and without a master and threads, and
`TestClientsOutlastMishaps/Python/fork_in_c` in `internal/lab/checks/agenttest` (`make clients`). It fails on the old client.
