# agent-scan-skips-keys: a scan through the agent that spanned a split and a merge succeeded with a hole

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** PD's client scanned at the agent while its host was cut off for some seconds. A range split meanwhile, and its right half
merged into the next. No region in the answer had the left half's keys.

**Cause.** A scan is one lookup for each region. If a region overlapped earlier ones, those were dropped, even one that began before it.

**Fix.** `atOneMoment` looks all the regions up a second time, at once, and repeats the scan until none has changed. Versions only rise, so
they all held between the two rounds. Going on from the last region that was kept would have closed the hole, but could still join regions
that never existed together.

Long scans [now do without the second round](agent-scans-starve-amid-splits.md).

**Cost.** Twice the lookups, and one more round trip. On a crowded machine, 40 callers got 947 and 1,786 scans, against 921 and 1,080
before, so the noise is larger.

**Test.** `TestEachAnswerWasTrueAtOneMomentAmidSplitsAndMerges` in `internal/agent` changes the ranges at random before any lookup, keeps
every state, and demands that one of them gives the whole answer. It has two mutants.
