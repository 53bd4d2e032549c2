# outgoing-leader: an outgoing leader handed over to the same lagging voter for ever

**Status:** fixed.

**How it showed.** The voter that was being replaced was elected during the joint consensus. The range
never left that state, and refused 94% of writes, though three of its four replicas were healthy.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Such a leader handed over to the first voter whose node it heard, whether or not that voter
heard it. Raft drops proposals during a transfer, and each one that failed was followed by the next.

**Fix.** It hands over only to a voter that holds all that it has applied, and has answered in the last
second. If there is none for a moment, it goes on serving. A transfer that the coordinator commands already
had such a check.

**Second reader.** Nothing was found, by reading or in 400 fresh seeds of each simulator.

**Cost.** None.

**Tests.** `TestOutgoingLeaderHandsOverToAVoterThatCanLead` in `internal/store`.
