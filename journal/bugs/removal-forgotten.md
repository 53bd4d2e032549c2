# removal-forgotten: two healthy voters of a range never elected a leader after a removal

**Status:** fixed.

**How it showed.** A leader removed one of four voters, and died when only that voter and the coordinator
had heard of the commit. The two others believed that they were two of four, and never elected a leader.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A removed voter's node remembers the committed entry, and names it to any replica that still
asks for its vote. But it stored only the entry that came with the second source of the news. If that source
was the route, or a copy, there was none.

**Fix.** The replica keeps the earliest entry that any source has named, and stores that when it is
destroyed, whichever source comes last.

**Second reader.** Nothing was found, by reading or in 400 fresh seeds of each simulator. The entry is
named by one node alone, but a replica acts on it only if its own log has that index and term.

**Cost.** None.

**Tests.** `TestRangeElectsALeaderThoughOnlyTheRemovedVoterAndTheRoutesHeardOfARemoval` in
`internal/store`.
