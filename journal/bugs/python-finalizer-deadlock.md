# python-finalizer-deadlock: the agent's Python client hung for good when the collector released a hold

**Status:** fixed.

**How it showed.** A generator with `with client.hold(ts)` was abandoned in a cycle. Within seconds every call hung, past its timeout.

**Found by** a tester, on real processes, before any release had this client.

**Cause.** Python's cyclic collector runs at any allocation, and so closed the generator on a thread that had the session's lock. The release
then waited for that lock. A signal handler that closes the client, or a collected task that cancels a call, could do the same.

**Fix.** Callers never wait for the lock. They queue their change, and whoever has the lock makes it.

**Cost.** A closure for each call.

**Test.** `TestPythonsCollectorCanReleaseAHoldAtAnyMoment` in `internal/lab/checks/agenttest` (`make clients`).
