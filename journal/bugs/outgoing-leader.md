# outgoing-leader: an outgoing leader hands over to the same voter for ever

**Status:** open.

**How it showed.** The voter that was being replaced led during the joint consensus, and the first other
voter could not hear it. After 30 s the range was still in its joint consensus, and refused 94% of
writes, though three of its four replicas were healthy.

**Cause.** It always chooses the first other voter whose node it hears (`internal/store/removal.go`).
Raft drops all proposals during each transfer.

**What may fix it.** Choose a voter that has caught up, and try another after a failure.

**Tests.** `TestOutgoingLeaderHandsOverToAVoterThatCanLead` in `internal/store/outgoing_leader_test.go`
is marked as expected to fail.
