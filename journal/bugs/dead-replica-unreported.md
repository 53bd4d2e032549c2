# dead-replica-unreported: a dead replica on a node that stalls is never reported

**Status:** fixed.

**How it showed.** A replica was gone for good, and its node refused every copy. That node's loop stalled
for 2 s at a time, as on a sick disk. After a minute the leader had not reported the replica as down,
which is due after 10 s.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A copy that had run for over a second counted as a sign of life (`internal/store/leader.go`),
even if it was only waiting to be refused.

**Fix.** A copy counts only once its recipient has accepted it. A voter that accepts copies which then
fail is the sibling, and is reported too ([voter-never-catches-up](voter-never-catches-up.md)).

**Cost.** A new replica whose node takes over 10 s to accept its copy is reported as down meanwhile.

**Tests.** `TestDeadReplicaOnALiveNodeIsReportedThoughItsLoopStalls` in
`internal/store/stalled_replica_test.go`.

**Second reader.** Nothing was found, in one run on real processes. A voter missed 42 MB of writes, and returned on a disk with no room for the copy. Its
process was stopped for 2 s at a time, with 0.4 s or more between. It was reported as down after about 30 s, the limit for a voter that answers and
stays behind, and remained so for the other 37 s of the fault. It caught up once there was room. A replica that is missing altogether, and its limit of 10 s, were not staged.
