# python-child-keeps-parents-hold: under gevent, a forked child kept a released hold, which stopped all collection

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A program forked while it had a hold, and released it. The child reported that hold for as long as it lived.

**Cause.** The client counted on a fork to end its thread. Under gevent that is a greenlet, which lives on in the child. It found its socket
closed, connected again, and sent the parent's holds.

**Fix.** The session's thread compares the process's ID before each read, write and connection. In a child it fails its calls, and ends. See
[one owner for each connection](../one-owner.md).

**Cost.** None that could be measured: see [the figures](../one-owner.md#the-cost).

**Test.** `TestClientsOutlastMishaps/Python/gevent` in `internal/lab/checks/agenttest` (`make clients`). It fails on the old client.
