# queued-voter: a voter that waits for its copy is reported as down

**Status:** fixed.

**How it showed.** A range split while a node was away. The node returned, and had to wait for its
copies, since a node takes eight at a time. After 10 s its voter in the new range was taken for down.
The planner replaces such a voter after `repair_wait`. A node of full size may need over half an hour for
its copies, so a rack's return could set off repairs that compete with its catching up.

**Found by** the review of 0.1.0, as a [lead](../leads.md#leads-that-may-hang).

**Cause.** A voter that lags shows that it is alive by answering heartbeats. One that missed the split
has no replica to answer with, so only a copy that had been accepted counted (`tickLeader` in
`internal/store/leader.go`). Its copy is also refused until the range that split has had its own.

**Fix.** A recipient that says it is busy has answered. It also says so where the replica that is in the
way is getting a copy, or there is no room for one. Time in which the sender has no room does not count
either, unless the last copy failed for another reason.

**Cost.** A replica that cannot be made is reported later, while its node or its leader's has eight
copies running.

**Tests.** `TestAVoterThatMissedASplitIsNotDownWhileItsCopyWaits` in
`internal/store/queued_copy_test.go`, with either end busy. It stops at the report. The repairs that
would follow were not staged.

**Second reader.** By reading only. A voter that waits still counts as behind, and a recipient without disk
space is still reported. A false node can now stay unreported by saying that it is busy, as it could by
answering heartbeats. Nothing was found.
