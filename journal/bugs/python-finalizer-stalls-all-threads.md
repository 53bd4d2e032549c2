# python-finalizer-stalls-all-threads: a finalizer that called the Python client on the client's own thread stalled every thread

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Python's collector runs on whichever thread allocates. When a finalizer asked for a timestamp on the client's own thread,
every call waited until that one had timed out, after 10 s.

**Cause.** The call waited for an answer that only its own thread could read.

**Fix.** A blocking call on the session's own thread gets a spare session, with a thread and a connection that end with the call. Raising an
error there would have been simpler, but a finalizer would then fail by chance, according to the thread that the collector chose.

**Cost.** Other calls wait for that one's connection and round trip. `Future.result()` still cannot be called there.

**Test.** `TestClientsOutlastMishaps/Python/finalizers` in `internal/lab/checks/agenttest` (`make clients`). It fails on the old client.
