# ballast-counts-against-memory-limit: an idle relay under GOMEMLIMIT=150MiB collected garbage ten times a second

**Status:** fixed.

**Found by** an independent check, by a model.

**What it takes.** A member, relay or storage node with a GOMEMLIMIT of little more than 160 MiB or less, or a control group of about that size.

**How it showed.** A relay that held 36 MiB made 90 to 120 collections in 10 s. Without GOMEMLIMIT, it would gather 160 MiB of garbage whatever its control group allowed.

**Cause.** `machine.PaceCollector` kept 160 MiB of untouched ballast, so that a small heap needed no high GOGC. Go counts the ballast against its limit.

**Fix.** There is no ballast. A small heap gets a high GOGC again, and a memory limit of twice its expected peak stands behind that, for the time until the
percentage is corrected. That limit is never above GOMEMLIMIT, nor above nine tenths of the control group's or the machine's memory.

**Cost.** A process whose live heap nears nine tenths of its memory now spends up to half its processors on collections, where it used to be killed.

**Tests.** `TestASmallProcessCollectsSeldomUnderAMemoryLimit`, `TestGarbageStaysBelowAMemoryLimit`, `TestGarbageStaysBelowTheMachinesMemory` and
`TestASmallHeapsPercentageHasABackstop`.
