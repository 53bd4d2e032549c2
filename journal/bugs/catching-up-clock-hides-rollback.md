# catching-up-clock-hides-rollback: a clock that catches up in small steps hides that its member was put back

**Status:** open.

**Found by** a model that tried [a corner which had only been read](../runs/second-reading-of-doubt.md#the-corners-tried). It was shown only in the simulator, since it needs a snapshot of a running VM.

**How it showed.** A member was put back by just over 2 s with its memory. Before it heard anyone, its clocks made that time up in 12 to 211 steps. In 5 of the first 20 seeds a deposed leader was confirmed, and in others timestamps went back.
The simulator's steps take no time. By reading, a real clock would have to run at least twice as fast as it should, and the member would have to be heard again within 1.5 s. No hypervisor was tried.

**Cause.** Every sign of a rollback is a clock that is behind, or one that has paused for over 0.2 s. This clock is neither. That leaves three holes:

1. A follower supports its leader for a second, and a frontend allows its time to be 1.5 s behind. Once its clock has gained half a second, it thus confirms a leader that it has helped to depose.
2. Its peers see no shift and no silence, so their [contacts](../doubt.md) go on.
3. A leader that has caught up wholly tells the right time, so its followers support grants that repeat its forgotten ones.

**Tries that failed.** Each was run on 1,500 seeds, and stopped at its fifth failure.

| try | the fifth failure came at seed |
|---|---|
| None | 19 |
| Each message counts the gaps that its sender has found in the recipient's messages, and a new gap ends the contact at both ends. | 19 |
| Support lasts 0.45 s, and not 1 s. | 657 |
| Both | 705 |

Neither mends the third hole, and the shorter support would no longer outlast an ordinary failover. So both were taken out.

**Left to try.** The victim hears no peer while its clock catches up. Such a silence could end its support and its grants, as a pause does. But it must not be left out of the kept time, as a pause is, since a member that is cut off keeps the time for the others.

**Test.** `TestAClockThatCatchesUpInSmallStepsHidesNoRollback` in `internal/lab/sim/groupsim`, which is marked.
