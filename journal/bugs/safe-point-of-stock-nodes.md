# safe-point-of-stock-nodes: the safe point moved although nobody resolved locks

**Status:** fixed.

**How it showed.** A second reading found it before any release. A new cluster got the default lifetime even if its storage nodes spoke only PD's protocol.
In that protocol, a node collects at the safe point that it is told, and whoever moved it has resolved all older locks. Nobody had, so a primary key's
commit record could go while another key was still locked. The safe point was seen to move, with made-up nodes. The torn transaction is inferred, since TiKV was not run.

**Cause.** The argument for garbage collection assumed that every node waits for a safe point to be cleared.

**Fix.** The lifetime has no effect while such a node is registered, and `meridian gc` says so. One that joins a cluster of `meridian-store` is still told the safe point
of that moment, which may not be cleared yet.

**Test.** `TestTheSafePointStaysBesideANodeThatSearchesForNoLocks` in `internal/placement`, with a mutant.
