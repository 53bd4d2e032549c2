# purge-after-recover: a purge that a recovery had lost came back with an old member, and took routes back

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** One member missed `range purge --all`, and `recover` began from it. Ranges split, and an old
member returned with its disk. A route went from version 5 back to 1, and stayed there.

**Cause.** Purges were only counted, and any copy applied a higher number from any peer. So the leader forgot its
routes, learned the old member's, and still took itself for up to date. The next purge could also get the number of
the lost one.

**Fix.** A new generation's log begins with a purge that is numbered by the generation, and so outranks all lost
ones. A copy whose last purge is the log's only takes the new number. Any other forgets its routes. Besides, a leader
applies no purge from a peer.

**What was rejected.** Letting the log take a copy back to a lower number. Cursors are void only while numbers
differ, so a copy that went up and down again would claim routes that it had forgotten. Forgetting all routes at each
recovery would lose those of the ranges that can no longer report.

**Cost.** A member of an earlier release forgets its routes at a recovery, and pulls them again. If such a release
made the recovery, the old member's return can hold new routes up until the leader changes.

**Tests.** `TestStormWithRecoveriesThatLosePurges` and `TestScriptOfALostPurgeThatReachesTheLeader` in
`internal/lab/sim/routesim`, whose recoveries used to lose only watermarks. `TestAPlanOutranksThePurgesThatItsLogLacks`
in `internal/recovery`.
