# cut-gateway-relocks-behind-lock: a gateway that could not ask about an abandoned lock kept others from a shared key

**Status:** fixed.

**Found by** an independent attempt to break the fixes of the clients, by a model.

**How it showed.** A dead gateway's lock had its primary key beyond another gateway's cut link. That one began a payment each second, on the locked key and a shared one. A healthy gateway confirmed 1 to 4 payments on the shared key in 40 s, in 3 of 3 runs.

**Cause.** [The earlier fix](cut-gateway-waits-holding-locks.md) noted an unanswered question only in the commit that had asked. So each later commit locked the shared key again.

**Fix.** The gateway remembers each key about whose lock the last question was overdue, and locks it before others. It forgets the key once it has locked it, or a question is answered.

**Not taken.** To note the key's range as stalled, which any other write to that range would undo. To count several overdue questions as one stall, which would let locks expire on a slow link.

**Cost.** Each commit and each prewrite take one more mutex. After an overdue question, a commit with that key can take one more round trip. Commits that begin before the first question is overdue still keep their keys for about 13 s, once for each such locked key.

**Test.** `TestAPaymentLocksNothingElseBehindALockThatItCannotAskAbout`.
