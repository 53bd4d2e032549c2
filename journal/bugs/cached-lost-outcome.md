# cached-lost-outcome: after `range recover`, a client stays stuck at a lock whose outcome it had cached

**Status:** open.

**How it showed.** A client had learnt that a transaction was committed, and one of its keys was still locked. The range of the
primary key then lost the commit. Under TLS, that client could not write the locked key in 10 s. Without TLS it could at once.
Stock clients are promised to need no restart. This was staged with `client-go` against the stand-in cluster, by erasing the
range's records, and not on real processes. No answer was wrong.

**Found by** the second reader of [false-lock](false-lock.md), whose fix caused it. It is not in 0.1.0.

**Cause.** `client-go` caches an outcome, and does not ask the primary key again. The node no longer takes its word, finds the
transaction undecided, and refuses. Only a client's `CheckTxnStatus` would decide it. By reading, `GC` by that client fails too.

**What failed.** Nothing was built. To believe the client would bring false-lock back. The node could have the primary's range roll
the transaction back, but then any `store` certificate could write rollback records to every range.

**What to do.** Read the key with another client, or restart this one.

**Tests.** `TestAClientOutlivesALostCommitUnderTLS` in `internal/store/kvapi` is marked as expected to fail.
`TestAClientOutlivesALostCommitWithoutTLS` is its control.
