# safe-point-of-stock-nodes: the safe point moved although nobody resolved locks

**Status:** fixed.

**How it showed.** A second reading found it before any release. A new cluster got the default lifetime even if its storage nodes spoke only PD's protocol.
In that protocol, a node collects at the safe point that it is told, and whoever moved it has resolved all older locks. Nobody had, so a primary key's
commit record could go while another key was still locked. The safe point was seen to move, with made-up nodes. The torn transaction is inferred, since TiKV was not run.

**Cause.** The argument for garbage collection assumed that every node waits for a safe point to be cleared.

**Fix.** The lifetime has no effect while such a node is registered, and `meridian gc` says so. If one joins later, `GetGCSafePoint` is refused until the safe point
is cleared, or a client has moved it further. Answering with the last cleared one was rejected: the safe point would go back, and tools would take older snapshots for readable.

**Test.** `TestTheSafePointStaysBesideANodeThatSearchesForNoLocks` and `TestAStockNodeThatJoinsIsToldNoSafePointWithLocksBelowIt` in `internal/placement`, each with a mutant.
