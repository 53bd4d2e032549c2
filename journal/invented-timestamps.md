# A storage node refuses timestamps that the oracle cannot have issued

**Summary.** One write with a timestamp 364 days ahead put a later `recover` 364 days ahead, because
a recovered group must start above every timestamp that is stored, and cannot tell an invented one
from an honest one. A storage node now checks each timestamp against its own estimate of the
oracle's time before it stores it, and refuses one only after it has asked the oracle. An invented
timestamp can now be only about 5 s ahead, and an honest one is never refused.

The time at which a recovered group starts is called its *floor*.

## The options

| option | why not, or why |
|---|---|
| Have `recover` believe less | A floor below an honest write breaks P1, and the invented timestamp still blocks writes to its key for a year. |
| Compare with the node's wall clock | A node whose clock is behind would refuse honest writes for good. |
| Send the ceiling in heartbeats | PD sends none, and a node that is cut off would stop writing within 3 s. |
| Ask the oracle for every write | It adds a round trip to each write, and load to the main job. |
| **Estimate, and ask only to refuse** | Chosen. A node takes one timestamp every 10 s, with PD's own call. |

The estimate is the oracle's last answer, plus the steady time since, plus 5 s. Above it, the node
asks again, with a request that leaves after the write arrived. By P1 the answer is above every
honest timestamp, so a refusal is never wrong. If the oracle cannot be reached, the write gets
`MaxTimestampNotSynced`, which clients retry. A node that is cut off thus goes on writing, unless
the oracle's time jumps by more than 5 s meanwhile. An invented timestamp can still be about 5 s
ahead, or as far as the node's steady clock has jumped since its last reading.

## The other ways to store a time

Each of these could block another client's key or transaction for as long as the sender liked, and
all are checked: a commit timestamp, also through `ResolveLock`; a prewrite's or heartbeat's
`min_commit_ts`; a reader's `caller_start_ts`, which pushes someone else's commit; a rollback
record; and a lock's time to live, which may now end at most 10 minutes ahead. Reads store nothing.
`current_ts` is not checked, because stock garbage collection sends the largest integer there.

A GC safe point in the future is worse: it never falls, blocks every transaction, and is part of the
floor. A member refuses one, and a storage node does not act on one, since PD may be its
coordinator.

## A storage node that lies

If one node claims a write more than an hour and 10 s ahead of the clocks, the log and every other
node, `recover` and `restore` stop and name it. We considered ignoring that node and printing a warning.
But the same picture arises when the node is honest, the clocks are behind and its peers are down,
and then P1 would break. If the node is honest, the operator starts a second replica or sets the
clocks. If it is not, the operator stops it. One liar could still move time by that much, and by
years if it answered at several ports. Under TLS the bound is now a minute, however many agree: see
[the review](runs/independent-review.md).
