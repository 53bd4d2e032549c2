# Breaking the fixes of keepers and foundings

An independent check of de318665, by a model. Each find has an entry that says whether it has been fixed since.

Everything ran on real processes of de318665, each on a host of its own, on a heavily loaded machine.

## Finds

| find | class | what goes wrong | runs; controls | in 917675b2 |
|---|---|---|---|---|
| [gateway-takes-other-founding](../bugs/gateway-takes-other-founding.md) | wrong | One address of a running rehearsal with the same ID beats three real ones, for a third of gateways | 3 of 3; 2 pass | Yes |
| [upgraded-keeper-accuses-survivor](../bugs/upgraded-keeper-accuses-survivor.md) | outage, risk of loss | A witness keeper that is upgraded from 0.3.0 says that a rebuild gave up its survivor | 4 of 4; 2 pass | New code |
| [keepers-word-lost-at-failover](../bugs/keepers-word-lost-at-failover.md) | wrong | A keeper's muster is not logged, so after a failover nodes that were given up serve old data | 3 of 3; 2 pass | Not run; a gap in the fix |
| [newer-backup-hides-bypassing-group](../bugs/newer-backup-hides-bypassing-group.md) | wrong, partly admitted | Two groups serve. Under TLS they do even if the first reached one keeper, which is not admitted. | 3 of 3; 2 pass | Yes, without TLS |
| [removed-nodes-vouch-for-old-roll](../bugs/removed-nodes-vouch-for-old-roll.md) | wrong, admitted | Two groups serve, and one gives an old value | 2 of 2; 1 passes | Yes |
| [untold-keepers-vouch-for-old-roll](../bugs/untold-keepers-vouch-for-old-roll.md) | wrong, admitted | Two groups give timestamps | 2 of 2; 1 passes | Yes |

## What held

| fix | scene | runs |
|---|---|---|
| [second-init-sends-time-back](../bugs/second-init-sends-time-back.md) | The members' machines are silent for 7 to 20 s, and `init` is run as they start, beside keepers or storage nodes. It was refused. | 4 |
| [returning-keeper-undoes-rebuild](../bugs/returning-keeper-undoes-rebuild.md) | The keeper of this release returns. With the survivor running, the confirmed value is served. With it off, the nodes that were given up stay shut out through a restart and a handover. | 2; 1 |
| keeper-drain-stops-timestamps, and the upgrade | A moved-in cluster with keepers: upgrade, rollback, a restore of a 0.3.0 backup beside mixed keepers, drains beside a cut link and a dead keeper, and the leader's loss. 182 timestamps rose, and one request failed. | 1 |
| newcomers-backup-turns-nodes-away, restore-turns-written-node-away | Moved in 10 minutes ahead, with four `meridian-store`s and a writer. Three restores from two early backups, with the nodes off or running, and a handover. No node was turned away, and no confirmed write lost. | 1 |
| Two foundings | A relay runs through a rehearsal and the real founding. It then gave the real data and timestamps. | 2 |
| Missed removals | A returning keeper's removals of two other keepers are adopted. | 1 |

## Not tried

Full disks; maintenance; empty-keeper-ends-witness-wait; nodes on `nodekit` or PD's plain protocol, and so foreign data (unsplit-range-moves-in-unvetted); restore-takes-other-founding,
second-founding-stalls-roll and member-of-other-founding-takes-over, which were only read. There was no run under heavy load with random faults.

## Leads

- Seen: a keeper that knows of a rebuild cannot register with a restored group that has no first range. `HasForgottenRebuild` fails with "the cluster has no range yet", and `status` says
  that the keeper is not heard. It ends once a storage node registers.
- Seen in both controls of keepers-word-lost-at-failover: the two keepers that the returning keeper's roll has as removed were still "up" a minute later. In the other runs they were removed.
- Seen once: `node remove` of a witness went through although a running keeper accused the nodes that waited for it. `Node.Accuser` is only in memory, so a failover may open that window.
- Read: a witness keeper whose own roll names later keepers, which alone know of a rebuild, has no muster. Its return would end the wait.
- Read: `MusterIn` counts a node that is lost but may return as having taken part.
- Read: `Keeper.serveMemory` names a leader of another founding as its own cluster's, which would make a restore refuse.
