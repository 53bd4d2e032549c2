# reader-hangs-on-lock-that-is-gone: a reader went on asking about a lock that had gone

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** A reader met a lock, and could not reach the range of its primary key. The owner committed, but the read still waited until its deadline.

**Cause.** [The earlier fix](cut-gateway-waits-holding-locks.md) bounded only a prewrite's question. A reader asked for up to a minute, and never looked at its key again.

**Fix.** Reads, scans and prewrites share one bound: they look again after 1 s, and then after twice as long each time. On real processes, a read behind a lock of 2 s then took 3 s. Before, it gave up after 30 s. `DB.GC` needs no such bound, since it must reach every range anyway.

**Cost.** Over a very slow link, or behind very many locks, the first questions are wasted. Once a lock has gone, a reader may wait about as long again as it has waited already.

**Test.** `TestAReaderLooksAgainAtALockThatItCannotAskAbout`.
