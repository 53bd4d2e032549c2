# A second reading of notaries, seats, the ban check and the time of a rebuild

**Summary.** A model that had written none of this code read it for holes, and ran transactions through ordinary faults on real processes. It found no wrong
answer and no lost write. It found three double faults that stopped every range, which are [stranded-seats](../bugs/stranded-seats.md).

## On real processes

There were three members, and one client of `client/txn` that raised a counter in each range every 50 ms. Each read was compared with the last acknowledged write, and
none was lower. Planning was paused, except for the drain. Each figure is from one run, on four cores of an overloaded machine. The driver is not kept.

| nodes | scene | longest wait in a range with a majority, s | run |
|---|---|---|---|
| 3 | A node and the members' leader freeze together | 2.2 | before the fix |
| 3 | The members' leader freezes beside a dead node | 0.5 | before |
| 3 | Each node is stopped and started in turn | 0.7 | before |
| 4, 6 | Each node loses power in turn | 0.9 | before |
| 3 | A disk is slow, then hangs, and then another is full | 3.1 | before |
| 3 | A link is cut one way, and then a node is cut off from the members for 25 s | 0.7 | before |
| 6 | All members freeze for 15 s | 15.6 | before |
| 6 | Three nodes are drained together, and a fourth dies | 0.6 | before |
| 4 | A node reaches only the members | 3.0 | after |
| 4 | The upgrade is finalized while a node is cut off from the members, and another's disk from level 1 is then put back | 0.5 | after |
| 4 | A node dies just as a link between two others is cut | 8.5 | after |
| 6 | They are parted three and three, and one then loses power | 8.4 | after |
| 5 | A rack with three of them dies | 11.7 | after |
| 5 | Two links of a node are cut, a peer dies, all lose power, and the node's disk is put back while another stays down for 15 s. The disk was set aside. | 20.7 | after |

Two scenes stopped everything. The rack of three did so until the roll's keepers were spread over racks, since a change of seats waits for the roll. And after a power cut of
all members, of which one did not return, the others would not recover by themselves beside one dead storage node of six. Their log said so.

## By reading only

| suspicion | why it failed |
|---|---|
| Something leaves a node without its countersignature. | Messages with range 0 are hints, a copy's verdict waits, and a leader's own entry counts only with an acknowledgement that followed its append. A range of one voter is the exception, and is known. |
| A node joins while a rebuild waits, and misses its time. | Every survey lists the nodes again, and one that registers later is told the logged time. |
| `node remove` or a purge makes a suspended node count as removed, which needs no `--switched-off`. | A node is removed only once every key has a fresh route that leaves it out. |
| A restore forgets a change of seats, or a node that has any. | The roll carries both, and no change is completed before it does. |
| A node leaves the joint phase early while it tries new notaries. | It drops only a change that was amended, and so never agreed. |
| A deposed leader answers for the log's seat. | It commits or confirms after the call began. |

A snapshot with memory that was taken at format level 1 has only that level's guards, even once the upgrade is finalized. The documents now say so. No test can stage it.

The two executions that [the promises](../../docs/promises.md#what-cannot-be-detected) give for an old notary of three are alike to the storage nodes. The coordinator's
stamps can tell them apart, unless it has lost those too. The two for a suspended machine are alike to everyone.

## Not tried

Notaries that lie, TLS, more than six nodes, a clone or a restore under this load, and merges or lock resolution across a rebuild.
