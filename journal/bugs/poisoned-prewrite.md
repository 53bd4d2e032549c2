# poisoned-prewrite: one small prewrite destroyed a range

**Status:** fixed.

**How it showed.** After a prewrite of under 100 bytes, all three replicas of its range halted under TLS,
and without TLS their nodes exited. Both recurred at every start.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The leader encodes a request again for the log. For a negative `pessimistic_actions`, kvproto
reserves ten bytes and writes one, so the entry began with nine zeros and lacked its end. It was committed,
and no replica could decode it.

**Fix.** `mvcc.Command` decodes what it has encoded, for every command, and a write that fails this is
refused before the log. An unknown pessimistic action is refused by name before that.

An entry of this kind that is already in a log now has no effect. It is known by its leading zeros, which
depend on the entry alone, so every replica skips it. An old replica stops at it as before, and so cannot
differ from a new one. Any other entry that does not decode still stops its replica: such damage may be one
replica's alone, and to skip it there would lose a write.

**Second reader.** A cluster of the earlier build was poisoned and restarted, with TLS and without, and
its range stayed dead. On the same directories this build read the old value and took a new write.

**Cost.** The leader decodes each write once more, outside its loop. This was not timed.

**Tests.** `TestACommandThatCannotBeDecodedIsNotLoggedAndStopsNoReplica` in `internal/store/mvcc`, and
`TestOnePrewriteCannotDestroyARange` in `internal/lab/checks/safety`.
