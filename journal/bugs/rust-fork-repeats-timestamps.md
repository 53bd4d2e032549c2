# rust-fork-repeats-timestamps: after a fork, the Rust client's parent got timestamps twice

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A program made its client and forked. In about one start of three, the parent got runs of timestamps that overlapped
earlier ones. The child timed out.

**Cause.** Both processes wrote Asks with the same serials to one connection, and the parent took the child's Answers.

**Fix.** A session knows its process. A child gets a session of its own, and its copies of the parent's calls, holds and connection do
nothing, even when they are dropped. It takes none of the parent's locks, since another thread may have had one at the fork. See [one owner
for each connection](../one-owner.md). The same change lets the client outlast a failure to start its thread, and a waker that panics.

**Cost.** Two `getpid` calls for each call, which the timings do not show.

**Test.** `TestClientsOutlastMishaps/Rust/forks` in `internal/lab/checks/agenttest` (`make clients`). It fails on the old client. It forks
30 times while another thread calls.
