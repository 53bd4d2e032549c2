# stranded-seats: two ordinary faults leave nodes without their notaries, and stop every range

**Status:** fixed.

**How it showed.** On real processes, with a stream of transactions in each range, three scenes stopped all ranges until the end of the run. At format
level 1 those that had a majority went on.

| scene | ranges with a majority | served at level 1 | served before the fix | served after it | their longest wait after it, s |
|---|---|---|---|---|---|
| Three of five nodes die, 13 s apart | 3 of 10 | 3 | 0 | 3 | 0.9 |
| A link between two of four nodes is cut, and a third dies 8 s later | 6 of 8 | 6 | 0 | 6 | 1.0 |
| Four nodes are parted two and two, and the coordinator hears all | 8 of 8 | 8 | 0 | 8 | 7.9 |

**Found by** [a second reading](../runs/notaries-second-reading.md), before any release had notaries.

**Cause.** The number of seats went by all candidates, dead ones too, so five nodes kept five seats however few were left. And a notary was replaced only if
the coordinator did not hear it. That change needs a majority of the old seats unless most are dead, and a node behind a cut link could not get one.

**Fix.** A node gets three seats while fewer than three other nodes answer it. It names the present notaries that have not answered it for 3 s, and those count
as dead in the choice if the coordinator hears them. The change still needs their word, so heartbeats carry the probe and the answer (`seats/mailbox.go`).

**Options that were weighed on paper.**

| option | why not |
|---|---|
| Excuse the old seats that the node does not reach | They may hold the only proof that it was put back with its memory. |
| Only replace a silent notary early | It mends a cut that comes 5 s before the second fault, and no partition. |
| Let one notary pass probes on to another | The other cannot tell that the first is a notary, so any stolen certificate could plant marks. |
| Give the log a seat in every cluster of four | One node still stops for some pair of faults, and a dead node then stops ranges in an outage. |

**Cost.** While it has three seats, a node does not allow for a notary with an old disk. A link that has been cut for 3 s causes a change of seats at each end,
and perhaps another when it is mended.

**What failed.** The storage simulator then called three clones wrongly evicted. Its judge had taken a copy for intact once all its notaries had answered, which
used to include the node that was cut off from it and held the original's last stamp. The first correction looked at that node's disk, where the stamp need not be yet, and the second
checked it with the wrong secret.

**What is left.** A change waits for the roll, and so does a node that loses most of its notaries together with most of the roll's keepers, as when three
of five nodes in different racks die at once. P8 assumes that away.

**Tests.** `TestTheLastTwoNodesOfFiveServeTheirRanges`, `TestFourNodesServeBesideADeadOneAndACutLink`, `TestFourNodesServeWhenTheyArePartedInTwo` and
`TestANodeThatWasPutBackDoesNotLeaveTheNotariesThatKnowIt` in `internal/store`, with five mutants.

**What the model found later.** We had thought that the models already covered letters, as late probes. But an answer can wait at the coordinator while its node goes on and is put
back with its memory. The restored process uses the same numbers again, and could count that answer for a stale read (`notary/old-letters-for-reads`). A letter now counts only for
the mark that it names, unless it helps to verify a start. `TestALetterForAnotherBranchPassesNoRead` has that in package `notary`. It was not staged on whole nodes.
