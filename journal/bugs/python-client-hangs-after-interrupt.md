# python-client-hangs-after-interrupt: an exception from a signal handler ended the Python client for good

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A worker limited its jobs with an alarm whose handler raises. After about one interrupted job in 60, every call on every
thread timed out, and blamed the cluster.

**Cause.** Callers did the session's work on their own threads, where handlers raise. That could leave the session's lock taken, or a
Future's, or an Ask entered and never sent.

**Fix.** Callers only append to an inbox, and wait for a plain lock that the session's thread only releases. That thread never waits for a
Future's lock. See [one owner for each connection](../one-owner.md).

**Cost.** None that could be measured: see [the figures](../one-owner.md#the-cost).

**Test.** `TestClientsOutlastMishaps/Python/interrupts` in `internal/lab/checks/agenttest` (`make clients`). It fails on the old client. It
raises at every line of six kinds of call, the standard library's lines too.
