# http-list-overlap: a list of PD's HTTP API could have two routes for one key

**Status:** fixed.

**How it showed.** With no fault, a slow client read `/pd/api/v1/regions` of 2,100 ranges while the 2,048th was merged with the next.
In 3 tries of 3 the answer was 200, and had both that range and the merged one. Without the merge it never had. That breaks promise 30.
Nodes refuse the older route, so no data was harmed.

**Found by** a tester, on real processes.

**Cause.** A long list is read and sent in pages, and each page begins with the range that holds the end of the last. A scan over gRPC
drops the ranges that a later one overlaps, but this list has sent them already.

**Fix.** Such a list is broken off, as one is whose later page fails (`writeRegions` in `internal/api/pdhttp`).

**Cost.** A list of over 256 ranges fails if a merge crosses the bound between two pages just as that is passed, and must be asked for again.

**A second reading.** On real processes, the list was broken off at the leader and through both other members. While 112 merges crossed the bound
of a page, 4 of 3,177 lists failed and none overlapped. But the ranked lists (`regions/version`, `size`, `confver`, `readflow` and `writeflow`) had the same
fault: 3 of 660 answers of the first had both routes. They are sent whole, so the merged range now takes the place of its parts (`top` in
`internal/api/query`). After that, none of 2,787 had, during 120 merges. Another reader found no fault in that mend, by reading. A ranking
that has dropped a part can come out short, or lack a range that had been cut from it before.

`meridian range list` had the fault too, as a model found by reading, and has the same mend.

**What is left.** By reading, the counts of `stats/region` can include both ranges. They are statistics, and not routes.

**Tests.** `TestAListHasNoRoutesThatOverlap` in `internal/api/pdhttp`, and `TestARankingHasNoRangesThatOverlap` and `TestAListHasNoRangesThatOverlap` in `internal/api/query`.
Each fails without its fix.
