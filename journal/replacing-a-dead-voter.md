# Replacing a dead voter

**Summary.** Repair added a learner, promoted it and then removed the dead voter, and a second fault
between the last two steps stopped the range for good. The promotion and the removal are now one
change, made by Raft's joint consensus. The two survivors are then a majority throughout, so the
range outlives the loss of both the dead voter and its replacement.

Each of the three single steps left a healthy majority. The [independent
check](runs/independent-check-a3ea655.md) stopped ranges for good all the same, in each of three
rounds of random faults. After the promotion a range has four voters, one of them dead, so it needs
all the other three. In the check, the machine that had lost its disk came back as the repair's
target, and lost its disk again. That left two intact voters of four. Our own torture missed this,
because it waits for each repair to end before it destroys another disk.

| option | verdict |
|---|---|
| Call it a known limit. | This was our first answer, since the window lasts a tenth of a second. But with small ranges and a steady repair, some range is always in that window. |
| Remove the dead voter first, and then promote. | This closes the window, but the range has only two voters in between. That is PD's issue 9304, and three of our checks forbid it. |
| Have the storage node remove the dead voter right after the promotion. | This narrows the window, and does not close it. |
| Swap the two in one ordinary Raft entry. | This is unsafe if the "dead" voter is only cut off. It and one survivor are a majority of the old voters, while the other survivor and the new voter are a majority of the new ones. |
| **Use joint consensus.** | The two survivors are a majority of both the old and the new voters throughout. Only this was built. |

At first it was used only where it matters most: when the voter that is to go is down, and the
healthy voters would not be a majority of a group with one more. It is now also used for [moves
within a rack](freshness-gate.md#what-went-wrong). The command is PD's `change_peer_v2`. The range's
leader leaves the joint configuration by itself, without a second command. The coordinator counts
four voters in that configuration, and would send no command to a range that has lost two of them.

`TestRangeOutlivesADeadVoterAndItsReplacement` loses the new voter before its promotion is
committed.

## A voter that learns of its removal from the routes

A removed voter that was cut off from its range saw in the coordinator's routes that it had been
removed, and deleted itself. But the range's leader may have died after it reported the removal, and
before it told any follower that the removal was committed. The followers then still counted four
voters. So two live voters of the real three waited for three votes of four, for good.

It is not enough for the removed voter to tell the followers the route's epoch. A follower's entry
for the same change may come from an earlier leader, in a log that was never committed. So the
routes now prove nothing, and only tell the replica whom to ask. It goes on voting until a replica
that has applied the removal dismisses it, and names the committed entry. The price is that the
removed replica stays for as long as all of its range's nodes are away.
`TestRangeElectsALeaderThoughOnlyTheRoutesShowARemoval` hung before this change.
