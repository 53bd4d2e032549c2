# A second reading of the members' floors, small groups and the roll

A model that had written none of this code read it, and tried to break it. The machine was heavily loaded throughout, so no time here is a measurement.

## What broke

| finding | shown in | outcome |
|---|---|---|
| [Two groups serve, with one damaged member](../bugs/reserve-by-name.md) | the simulator, and real processes | fixed |
| [Two groups serve after a first roll that was never committed](../bugs/uncommitted-first-roll.md) | the simulator | fixed |
| [A fence repeats after a rollback and a restart](../bugs/restart-hides-terms.md) | the simulator | fixed |
| [A leader that is put back within a second gives old timestamps](../bugs/leader-put-back-quickly.md) | the simulator | see its entry |
| [The death of a large zone stops timestamps](../bugs/keepers-in-one-zone.md) | the simulator | fixed |
| [A slow election ends the reserve](../bugs/floor-ends-reserve.md) | real processes, and the simulator | fixed while all members run |
| With a member and most keepers dead, `node remove` timed out, and said that the leader had lost its majority. | real processes | It now names the keepers. Each removal but the last still ends in that error. |

Sixteen tests of witnesses that had been moved to format level 1 were run at level 2, before any change to `--switched-off`. Four passed, and eight failed on a status, a refusal or a route that they expected.
Four gave a stale read, or had two groups acknowledge a write: `TestASuspendedPairWaitsForItsWitnessAfterARestore`, `TestAWitnessThatTheBackupListsAsLostIsWaitedFor`,
`TestTwoGroupsAfterARestoreFromBeforeARebuild` and `TestAnEmptyNodeInPlaceOfAWitnessDoesNotEndTheWait`. Their restores name whichever silent node the refusal asks for, which here is the rebuild's only survivor.

## What held

| trial | result |
|---|---|
| Seeds from 77,000,000, before these fixes: 3,000 storms, 750 hard storms and 60 storms of the roll | No violation |
| 150 storms of the roll with a copied member, clean stops, one wrong wall clock and automatic recoveries, after the first fix | No violation. A shorter form is `TestRollStormsWithACopy`. |
| A true snapshot of the leader or a follower, 3 s or 45 s old, with no roll, with one, and in the reserve, beside a third member that runs, is dead or was cut off | In order, but for the leader that is back within a second. In the reserve the group then stops. |
| Real: all storage nodes stopped for 100 s, a handover, the leader killed and started again, and a restart of each member | After the fixes timestamps went on, but for about 1 s at each change, and while a member was away. |
| Real: everything rebooted, and started after 50 s | Served, and in order |
| Real: racks of 3, 1 and 1 nodes, of which the first dies with a member, after the fix | Timestamps went on for the 50 s watched. |
| Real: six nodes of nine are drained, and 25 s later killed with a member | Timestamps went on for the 45 s watched. |
| Real: four keepers of seven die with a member, and are removed | Timestamps stopped, and came back with the last removal. |

Not tried: the generation counter on a real device, a restore of a level-1 backup under slow clocks, and the Spin models, which have neither voter IDs in the roll nor clocks.

## The promises, against release 0.1.1

- Seven members tolerated three damaged ones by the old wording, and two by the new. Groups of three to six are unchanged.
- P2 had lost its exception for a majority that a recovery replaces unseen, which still answers for routes. It has it again.
- An only voter that is put back with its memory was not excepted from the promise that time keeps its order. It is now.
- "Loses nothing" was too much for a group of one, which confirms changes while its keepers are away. The manual says so.
- The first row of "what cannot be detected" is no longer quite that: where there is a roll, the keepers hold a later position than the old disks. A regrouping does not ask them.
- The two executions for a demoted member, for a member that is put back with its memory, and for slow clocks without a roll do leave the same bytes.
