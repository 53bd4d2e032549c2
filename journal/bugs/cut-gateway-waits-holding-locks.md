# cut-gateway-waits-holding-locks: a gateway kept its locks while it could not ask about another's

**Status:** fixed.

**Found by** an independent attempt to break the fixes of the clients, by a model.

**How it showed.** A gateway met a lock whose primary key was beyond its cut link. Another, which needed the first one's keys, made 0 to 11 payments in up to 60 s, in 3 of 3 runs.

**Cause.** The prewrite asked about that lock for a minute, though it was gone in milliseconds. [The earlier fix](cut-gateway-holds-shared-key.md) counted only a failed prewrite as a stall.

**Fix.** The prewrite looks again after 1 s, and then after twice as long each time. A question that lasts counts as a stall.

**Cost.** Over a very slow link, the first questions are wasted. It left [cut-gateway-stalls-by-range](cut-gateway-stalls-by-range.md).

**Test.** `TestACommitLooksAgainAtALockThatItCannotAskAbout`.
