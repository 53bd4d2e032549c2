# walks-starve-registration: after a power cut, 504 nodes took four minutes to register

**Status:** fixed. It was never released.

**How it showed.** On [real machines](../runs/whole-target-0.3.0.md), half of the storage nodes started within seconds of a power cut, and the rest at one a second. Over half of all transfers in the next two minutes failed.
A zone that lost power alone had 139 of its 168 nodes back after 280 s. Twelve nodes on one machine had shown nothing.

**Cause.** Each change in a node's [list of unheard peers](../zone-as-news.md) walked the 8,000 ranges that the node leads, under the map lock. While nodes come and go on full machines, the lists
change all the time. In two profiles the walks held the lock for 56 and 85% of the time, and over 1,000 calls queued for it. Registrations run one at a time, and each takes that lock
several times. So the nodes whose absence changed the lists were kept out by those changes.

**A wrong guess** was that the storage machines were only short of processors, since those were full and the nodes' logs named silent notaries. Those notaries had not started.

| option | verdict |
|---|---|
| One goroutine walks, rests three times as long, and merges the changes that wait. | Chosen. All 504 nodes were heard after 60 s, against 260 s, in one run each. |
| Commit registrations in batches. | Not built. It is the next step: they still run at about five a second while reports and status's count hold the lock. |

**The cost.** When every node's list changes at once, the planner looks at the last one's ranges some seconds later. Whoever reads a range sees the list at once.

**Test.** `TestChangingListsLeaveTheMapLockToOthers`, with a mutant. It checks the queue of walks alone. The time to register has been measured only on real machines.
