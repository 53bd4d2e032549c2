# read-range-keeps-its-leader: a range that is only read cannot be rid of its leader, so maintenance hangs

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A range that is only read cannot be rid of its leader. Three storage nodes have disks that sync in 20 ms, and s1 leads five ranges, each of which gets 100 reads a second and no write.

1. With no fault, `maintenance start` of s1 does not return. The transfers fail at nearly every try, and s1 is elected again.
2. s1 is cut off from the members. It fails to hand the ranges over in the same way. When its lease ends, 40 s later, they stop, though both other replicas run and reach the coordinator. They stay so while the cut lasts and gateways keep trying.

One range in three is affected, by its ID, so the script reads four such ranges and one other.

**What it breaks.** "If only a range's leader is cut off from the coordinator, it hands the range to a peer after 15 s" (docs/storage-node.md), and `maintenance start` returns once service no longer needs the node. `range transfer` and the balancing of leaders go the same way.

**Cause** (read, and seen in the nodes' debug logs). Reads do not wake a range, so beginStep (internal/store/step.go) transfers it in a list (elector.handOver). The target stands, and elector.store schedules it to wake. A read's quorum check then deposes the old leader, the gateway tries the other replicas, and noteDemand (suspects.go) wakes the target, because it awaitsWaking. startGroup clears its tally, and it is no longer plain, so elector.take ignores the votes. Raft then elects node.successor, which depends only on the range's ID. For one range in three that is the old leader. The range rests again after 0.3 s, so the next try is in a list too. In the other ranges the lead may go to the third replica, and not to the one that was named.

**Fix.** None has been tried in the product. A fix might let a demand spare a replica whose election in a list is under way, have a woken candidate campaign again at once, or leave the transfer to Raft if the range has lately been read or the last try has failed.

**Test.** `TestReadRangeKeepsItsLeader`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
