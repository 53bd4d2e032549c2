# The roll: what storage nodes keep for a recovery

A recovery began from a backup or a lagging log, and guessed the rest from wall clocks and from whichever storage nodes happened to answer, which left five known
issues. Now up to 15 storage nodes keep a signed record with a horizon for timestamps, nothing is acted on until half of them have it, and a recovery needs so many of them
that it cannot miss one. The five are closed, at the price of up to 36 s in each recovery, and of timestamps that stop if both a member and most keepers are away.

The rules are in [internal/roll/doc.go](../internal/roll/doc.go).

## How we knew

[restore-slow-clocks](bugs/restore-slow-clocks.md), [no-witness-left](bugs/no-witness-left.md), [recover-unreached-majority](bugs/recover-unreached-majority.md),
[disk-lost-across-restore](bugs/disk-lost-across-restore.md) and [planted-write](bugs/planted-write.md) each had a failing test, and an argument that no fix was possible.
Each argument assumed that no third party had been told, or that the command must go ahead. Neither is forced.

## Options

Only the chosen one in each row was built. The others were weighed on paper.

| question | chosen | rejected, and why |
|---|---|---|
| Who holds it | Up to 15 keepers, replaced when silent | Every node. At 1,000 nodes that is 200 syncs a second and needs deltas. One stolen certificate may register 2,000 nodes, and would be a majority. With 15, a recovery can do without one zone of three. |
| How it travels | The leader sends it by HTTP, through another member if need be | Heartbeat answers. Settling would take two heartbeats, or 1 s. A node must join before it sends one, and after a cold start joining could need the roll. |
| Who settles it | Half of the keepers, rounded up | A majority. The log orders the rolls, so two halves need not overlap. Half also outlasts one of two zones, or of two nodes. |
| What it carries | Nodes, notaries, revocations, the last rebuild and the members | The whole state, which would make backups needless. That is 200 kB at 320 nodes, changes every few seconds, and has records that a storage node should not read. |
| A node that is named as switched off | It may return, unless it took part in a forgotten rebuild | Giving it up for good. A node that was merely down would lose its disk to one flag. |
| When the horizon is above the clock | Wait for it | Starting 40 s ahead. Each recovery would add its lead to the last, and locks would not expire meanwhile. |
| How long an old majority may go on | The keepers say how long they have had the roll, by their steady clocks | The wall clock, which is what is in doubt. |
| A cold start beyond the horizon | Wait for half of the keepers | Serving from the reserve. A power cut looks just like all disks put back, whose reserve has been used. Serving above the time would pass the horizon. |
| A group of one or two | No reserve | The reserve for any group that is whole. A copy of an only voter could then recover beside the original. |
| IDs beyond the horizon | They all wait | An exception for new nodes and rebuilds. That was built first, and [could repeat an ID](bugs/id-beyond-horizon.md). |

## Recovering without an operator

A member that has rebooted cannot show that its disk is current, so a majority with such a member waited for the missing one, or for a person. The roll has the position of the
log, and so shows whether the survivors' best log is complete. They then run `recover` themselves.

| question | chosen | rejected, and why |
|---|---|---|
| What is confirmed after the last roll | A change that a client is told of waits for a roll, unless every member has it. | Nothing waits. A snapshot from the last 5 s could then lose a confirmed rule unseen. Or every commit waits. A node could then not register while the keepers are away, and `range recover` needs it to. |
| When the survivors promise | Once the horizon has under 2 s to run | At once. The wait is as long, and a member that was only slow to boot could no longer spare the new generation. |

## Figures

All are from three cores of a crowded machine.

| run | result |
|---|---|
| From the fault to the first timestamp with no command, in five scenes of five runs each on real processes | 35 to 43 s |
| `TestRollStorms`, seeds 730000 to 730399, with 679 recoveries and restores | 0 violations |
| Torture with `recover` and `restore` among its faults, seeds 901 and 902, of 3 minutes each | 0 violations |
| The largest search of `spec/roll.pml` | 22.5 million states |

What the roll costs a leader at the peak, or with 1,000 real nodes, has not been measured.

## What went wrong on the way

- **Quorum checks shared their fate with timestamps.** They travel in the same poll, so a leader at its horizon would have refused heartbeats and `range recover` too,
  for as long as any gateway asked. This was found by reading. Such a leader confirmed itself by an empty entry, until that check got [a poll of its own](timestamp-lease.md).
- **The first roll binds before it is settled.** A recovery may find it on one keeper, and would otherwise take for a bound what had bounded nothing.
- **A new generation needs both lists of the roll that it found.** It cannot tell whether that was settled. `roll/no-inherited-lists` shows the repeat.
- **The reserve needs every member that any published roll names,** and not only those of the settled one (`roll/no-members-at-publishing`).
- **The wait used the age of the keepers' rolls, where the log had a newer one.** Seed 39 of the first 40 storms began 21.8 s ahead of the clock. No order was broken.
- **After a cold start, the first timestamps were 9 s old.** The oracle was freed by the new horizon one commit before its ceiling caught up.
- **A forgotten rebuild passed for one from before the roll.** The roll noted the end of the reserved block of IDs, and ballots came from inside it. The test on real
  processes showed the survivor reporting its range. A rebuild now takes its ballot above that block.
- **A roll that began from a guess hid true writes.** A restore named its only keeper, which returned with writes an hour ahead. The new roll replaced that node's own, a second
  restore trusted it, and a read missed a write. An old drill caught that in one run of two. Such a roll is now marked, until a recovery has heard the writes of every node.
- **A node that was named as switched off counted as a lost notary,** to spare restarted nodes a wait. An old disk could then be verified without the only notary that knew better.
  Only `node remove`, or an empty node at its address, now does that.
- **The model first let a generation use its own floor,** and so failed for two recoveries, although nothing had been handed out. That was the model's mistake. So was giving two generations' rolls
  the same horizon, which let `roll/no-inherited-lists` pass.

## What is open

- A `restore` that is interrupted after its promises leaves the keepers refusing every generation that was restored before it, until it is run again.
- An old majority that has stopped its timestamps still confirms routes and heartbeats, since it cannot tell that it has been replaced. P4 assumes that no node which a rebuild gives up reaches it.
- A member's entries about incarnations and notaries' marks may be lost by a recovery without an operator, if a survivor has an old disk. Any recovery may lose those, and a new generation does not rely on them.
- The model has no excused keepers and no time. The simulator has time, but excuses nobody. Only the tests on real processes do.
- Witnesses, bans on a node's word and the checks of clocks stay for clusters without a roll.
