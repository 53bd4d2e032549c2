# python-client-dies-without-files: a passing lack of files ended the Python client for good

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** While the agent was down, a threaded gateway's waiting requests used up its 1,024 files. It never got a timestamp again.

**Cause.** The session's thread made its socket outside the `try`, died of EMFILE, and nothing started another.

**Fix.** After any exception, the thread discards the connection and begins again from the calls that wait. If there is no thread, the next
call starts one. See [one owner for each connection](../one-owner.md).

**Cost.** A client has four descriptors, where it had one.

**Test.** `TestClientsOutlastMishaps/Python/shortages` in `internal/lab/checks/agenttest` (`make clients`). It fails on the old client.
`Python/memory` raises at each line that the session's thread runs.
