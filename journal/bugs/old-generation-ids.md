# old-generation-ids: an old leader hands out the new generation's IDs

**Status:** fixed.

**How it showed.** `meridian recover` was run on a member that was cut off with a storage node. That node
later reached the old leader again. 12 IDs were then given by both generations, although a recovery
starts far above the old IDs just to prevent that.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A leader takes the highest ID that a storage node reports as a floor for its own. It does so
even if that node knows a later fence, and so has the ID from another generation
(`internal/placement/nodes.go`, `internal/placement/ids.go`).

**Fix.** A leader that learns of a long ID (2^40 or more, as all are after a recovery) which its
allocator has yet to reach now leaps 2^32 to 2^33 past it, where it went on from the next one. Whoever
allocated that ID may still be allocating. The length of the leap depends on the generation, so that two
which learn of one ID land apart. This covers every way in which an ID arrives: heartbeats, reports,
splits and registrations.

**What failed.** The first idea was to take no floor from a node that knows a later fence. It was dropped
on paper: a replica gets IDs from its peers, so a node can have them without that fence.

**Cost.** A leap uses up at most 2^33 of 2^63 IDs. The first allocation after a long ID is first seen,
and the registration of a node that has one, take one more quorum check. The two generations stay apart
only while neither hands out 2^32 IDs beside the other.

**Second reader.** Every way in which an ID raises the allocator was read, with a failover in
between and with a thief's IDs, and no shared ID was found. A leap puts IDs one to three hours ahead
of the floor that a restore derives from the date, so in that time a restore relies on the storage
nodes' answers.

**Tests.** `TestTwoGroupsAfterRecoverShareNoID` in `internal/lab/checks/safety`, and
`TestALeaderKeepsClearOfAnotherGenerationsIDs` in `internal/placement`.
