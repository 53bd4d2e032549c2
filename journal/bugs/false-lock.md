# false-lock: a stolen `store` certificate undoes a transaction that has no key in its ranges

**Status:** open. No fix has been tried.

**How it showed.** On real processes, with `client-go`, in which one reply was replaced as a thief that leads a range could.
A transaction had committed its primary key, and its other key was still locked. A read in a third range was answered with that
lock, but with a key of the third range as its primary. The client found no commit there, and had the honest node roll the lock
back. The confirmed write was lost. Without the false reply, it was not.

**Found by** a second reader of [thief-decides-transaction](thief-decides-transaction.md).

**Cause.** `client-go` does not check that a lock is on a key that it asked for. A `ResolveLock` names no primary key, so the node
cannot see that the client has asked the wrong one. The thief needs a locked key's range and the transaction's start timestamp, which
it sees if the transaction reads from it, and can otherwise guess. By reading, it can have a lock committed in the same way.

**What could fix it.** Before a node resolves a lock, it could ask the range of that lock's own primary key, as it does about an
[old lock](forgotten-resolver.md). That costs a question for each resolution, and a node of 0.1.0 answers none.

**Tests.** `TestAFalseLockUndoesNoCommitInOtherRanges` in `internal/lab/checks/safety` is marked as expected to fail.
