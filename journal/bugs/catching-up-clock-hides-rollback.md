# catching-up-clock-hides-rollback: a clock that catches up in small steps hides that its member was put back

**Status:** fixed.

**Found by** a model that tried [a corner which had only been read](../runs/second-reading-of-doubt.md#the-corners-tried). An independent check of the first fix, by another model, showed it on real processes, with ptrace in place of a hypervisor.

**How it showed.** A member was put back by just over 2 s with its memory. Before it heard anyone, its clocks made that time up in 12 to 211 steps. In 5 of the first 20 seeds a deposed leader was confirmed, and in others timestamps went back.
The simulator's steps take no time. By reading, a real clock would have to run at least twice as fast as it should, and the member would have to be heard again within 1.5 s. No hypervisor was tried.

**Cause.** Every sign of a rollback is a clock that is behind, or one that has paused for over 0.2 s. This clock is neither. That left three holes:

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

**Fix** (`leadership/solitude.go`). While the victim's clock races, no prompt message fits a contact from before the rollback.

- After 0.3 s without such a message, a member's support ends, as after a pause. A leader renews its own only by later answers.
- That solitude counts as a nap, so its peers end their contacts. It stays in the kept time, unlike a pause, since a member that is cut off keeps the time for the others.
- A leader grants nothing unless a majority is out of doubt. Without this, seeds 25, 77, 401, 573 and 633 still failed.

A first version left out the time that is excused as short pauses, and so saw no solitude at all. The next let any message end the solitude, and looked for a peer whose clock was far ahead.
The independent check got round that with a message that echoed a forgotten moment, and with one from a peer that had just restarted. Timestamps went back in 4 runs of 4, and in 3 of 8.

**What is left.** Late messages, or a late poll, [still hid such a rollback](racing-clock-beside-late-messages.md). So could [a relay that lies](racing-clock-beside-lying-relay.md). Both are fixed.

**Cost.** A member that hears no peer stops confirming timestamps after 0.3 s, and not 1 s. A cut of 1.4 s raises a doubt, where it took 1.5 s. A leader whose majority is in doubt gives no timestamps until that ends.
No format or message changes. `spec/putback.pml` has no clocks, and assumes what this fix restores, so only its account of that changed.

**Tests.** In `internal/lab/sim/groupsim`: `TestAClockThatCatchesUpInSmallStepsHidesNoRollback`, `TestAVoterWhoseClockHasRacedIsInDoubt` and `TestOnlyAnOlderContactVouchesForAClock`, with four mutants.
Three more mutants have scenes of their own: `TestALeaderWhoseClockHasRacedSupportsNoSuccessor`, `TestALateHeartbeatRenewsNoSupportAfterASolitude` and `TestAVoterThatRestartsAfterItsClockHasRacedIsInDoubt`.
4,000 seeds of the storm show no harm without the nap, so that rests on the argument and on a scene of its own.
The fix masks three older mutants, whose runs now turn the masking part off, and check that their own rule then suffices.
