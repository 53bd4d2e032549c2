# Replacing a dead voter

**Problem.** Repair added a learner, promoted it, and removed the dead voter: three single steps, each leaving a healthy
majority. The [independent check](independent-check.md) stopped ranges for good all the same, in each of three rounds of
random faults. Between the last two steps a range has four voters, one dead, and needs all the other three. When the machine
that had lost its disk came back as the target and lost it again, two intact voters of four were left. Our own torture missed
it, since it waits for each repair before it takes another disk.

| option | |
|---|---|
| call it a limit | Our first answer: the window is a tenth of a second. But with small ranges and a steady repair, some range is always in it. |
| remove the dead voter, then promote | Closes the window, but passes through two voters, which is PD's 9304 and which three checks forbid. |
| have the node remove it at once | Narrows the window and does not close it. |
| swap the two in one plain entry | Unsafe if the "dead" voter is only cut off: it and one survivor are an old majority, the other survivor and the new voter a new one. |
| **joint consensus** | The two survivors are a majority of both sides throughout. Only this was built. |

It is used only where it matters: when the voter that would go is away, and the healthy ones would not be a majority of one
more. The command is PD's `change_peer_v2`. The range's leader leaves the joint state by itself, because the coordinator counts
four voters there, and would give up a range that has lost two of them.

`TestRangeOutlivesADeadVoterAndItsReplacement` loses the new voter before its promotion is committed.

## A voter that reads of its removal

A removed voter that was cut off found its removal in the coordinator's routes, and deleted itself. If the leader had died
having reported the removal and told no follower, two of three voters then waited for three of four votes, for good.

Passing on the route's epoch is not enough: a follower's entry for the same change may be an earlier leader's, on a log that was
never committed. So the routes now prove nothing, and only say whom to ask. The replica goes on voting until one that has applied
the removal dismisses it, which names the committed entry. The price is that it stays for as long as its range's nodes are all away.
`TestRangeElectsALeaderThoughOnlyTheRoutesShowARemoval` stuck before the change.
