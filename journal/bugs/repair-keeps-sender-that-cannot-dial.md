# repair-keeps-sender-that-cannot-dial: a repair or drain retries for ever from a leader that cannot send to the only target

**Status:** fixed.

**Found by** an independent check of commit c4ece6f1, by a model.

**What it takes.** One faulty direction of one link, and no other target. A firewall drops the leader's connections to the spare, which can still call the leader. Or the link drops the leader's packets of over 1,200 bytes.

**How it showed.** The copy was given up, and begun again from the same leader, for as long as it was watched (120 to 330 s). The range stayed at two replicas. With another leader the copy took 1 s. 3 of 3 runs for each fault; control passed.

**Cause.** [The fix for a cut link](drain-never-ends-beside-cut-link.md) passes the lead on only if heartbeats say that the two nodes do not hear each other. These do. A copy needs large packets and a connection of its own, and a stuck one was blamed only on its target.

**Fix.** internal/placement/planner/cutlink.go. When a copy that a repair or a rule needs runs out of time, its target seems fit, and no other target exists, the move passes the lead to a fit voter, once, as it does beside a cut link. If that does not help, the range's retries leave the lead alone for 35 minutes. On real processes, the repair beside the firewall took 31 s, the drain 32 s, and the repair beside lost packets 153 s (one run each).

**Not chosen.** A new sender at every retry would move the lead for ever beside a target that is itself at fault. The pin alone cannot bound that well: it also names nodes that balance has relieved, so a first repair could wait 35 minutes.

**Cost, and what is left.**

- A target that takes no copy from anyone costs each waiting range one transfer of its lead in 35 minutes, and that try lasts twice as long.
- At first each range found the fault for itself, and 120 ranges took 1,260 s to repair in the simulator. Now a sender whose copy another could make is passed over at once for that target, for 35 minutes, and they take 363 s. The first copies still wait.
- A link that drops large packets accepts the copy, and its first four stalls count as progress (internal/store/gain.go). That is the 153 s, and it delays the choice of another target too.
- `status` does not name the link. Balance or a rule may later return the lead to that node.
- If further targets exist, they are tried first. A leader that can send to none of many may thus keep the lead.

**Tests.** `TestALinkThatStopsOnlyCopiesStopsNoDrainAndNoRepair` and `TestATargetThatTakesNoCopySeldomMovesTheLead`, with the placement simulator's `sever --copies`, and a mutant for each.

**A gap that was found later.** An independent check of the fix, by a model, showed in 2 runs of 2 that under `--leader-zones a` the repair still retried the same sender after 180 s. A voter that the rule bars from leading was never tried. Now it is, for a repair: `TestABarredZoneSendsARepairThatTheLeaderCannot`.
