# gc-half-transaction: moving the safe point rolled back half of an acknowledged transfer

**Status:** fixed.

**How it showed.** A gateway committed its primary key and died, with its second key still locked. The primary
was overwritten, and an admin called `UpdateGCSafePoint` without resolving locks. The next reader of the second
key was told that the transaction had never committed, and rolled that key back.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The primary's version is the only record of the outcome, and each node collected at the safe point
without knowing of locks in other ranges.

**Fix.** Nodes collect only at a safe point that the coordinator has *cleared*. It names a safe point, each
range's leader searches for older locks with a linearizable read, and the safe point is cleared once the spans
without one cover all keys. A result is about a span and stays true, so splits, merges, copies and changes of
leader cannot spoil it. A range that is down only makes the search wait. Nothing is stored: a new or restored
coordinator has cleared nothing, and asks again. A late prewrite does no harm, because a transaction that
committed below the safe point had locked all its keys before the search began. `placement/clearance.go` has
the argument. If a lock or an unsearched range holds the search up, `meridian status` warns with `gc-held`.

**What failed.** These were considered, and not built. A minimum over each node's oldest lock misses a replica
that is behind, or a lock that moves between two reports. An index of locks changes the format of every disk
and copy. Refusing in `CheckTxnStatus` keeps the lock, but the commit is lost all the same.

**Second reader.** Late and repeated prewrites, a transaction that straddles the safe point, a safe point in
the future, and restores were followed through the code. Random transactions, with every read checked, ran
through splits, merges, moves and faults while the safe point moved, also without resolving locks. No half
was lost. Asking for the outcome of a collected transaction did give a wrong answer: see
[gc-repeated-commit](gc-repeated-commit.md).

**Cost.** One abandoned lock, or one range that is down, stops collection everywhere until it is resolved or
back. Nodes do not resolve locks themselves. Each safe point costs one quorum check and one sequential read of
every range, at most every 10 s. Nodes ask for the safe point every 2 s instead of 10 s. `GetGCSafePoint` has
three new fields (docs/extensions.proto), and no stored format changes. During an upgrade, new nodes collect
nothing until the coordinator and every range's leader are new, while old nodes still collect unchecked. Under
PD there is no search. An outcome that an earlier version has collected cannot be had back. A stolen
storage node's certificate can call the ranges on that node clear, and no others.

**Tests.** `TestMovingTheSafePointLosesNoHalfOfATransaction`,
`TestAnAbandonedLockHoldsBackTheGCUntilItIsResolved` and
`TestTheSearchForLocksOutlastsALieARestoreAndAMerge` in `internal/lab/checks/safety`.
`TestASafePointIsClearedOnlyOnceAllKeysAreSearchedForIt` and `TestASpanSetFindsItsFirstGap` in
`internal/placement`.
