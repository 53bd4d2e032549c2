# python-thread-not-restarted-after-main: under Python 3.12.1, a restart of the agent ended an idle client whose main thread had returned

**Status:** fixed.

**Found by** an independent check of the clients' fixes, by a model.

**How it showed.** Every later call said that no thread could be started. No release has this bug: [the new session](../one-owner.md)
brought it.

**Cause.** The session's thread ended when it had neither a connection nor work, and the next call started another. Early releases of 3.12
refuse that once the main thread has returned.

**Fix.** The thread runs until the client is closed.

**Cost.** An idle client tries to connect every 5 ms while the agent is down, as it did in 0.3.0.

**Test.** `TestClientsOutlastMishaps/Python/shortages` in `internal/lab/checks/agenttest`.
