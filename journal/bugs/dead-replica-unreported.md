# dead-replica-unreported: a dead replica on a node that stalls is never reported

**Status:** open.

**How it showed.** A replica was gone for good, and its node refused every copy. That node's loop stalled
for 2 s at a time, as on a sick disk. After a minute the leader had not reported the replica as down,
which is due after 10 s.

**Cause.** A copy that has run for over a second counts as a sign of life (`internal/store/leader.go`),
even if it is only waiting to be refused.

**What may fix it.** Count a copy only once its recipient has accepted it.

**Tests.** `TestDeadReplicaOnALiveNodeIsReportedThoughItsLoopStalls` in
`internal/store/stalled_replica_test.go` is marked as expected to fail.
