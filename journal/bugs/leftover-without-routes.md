# leftover-without-routes: without routes, one leftover replica stopped keys for good

**Status:** fixed.

**How it showed.** After `restore`, `recover` or `range purge`, some keys never got a leader or a route, and
`range recover` said that none needed rebuilding. In one case a range had two of its three nodes, but one of
them held a replica from before a split and a merge. In the others a range had lost its majority, and its only
replica had missed a move, so that its list of voters named live nodes which had left.

**Found by** a tester, on real processes.

**Cause.** A leftover was swept only if routes gave all its keys to later ranges ([merged-leftover](merged-leftover.md)).
But such a range had no route until it had a leader, and no leader until the leftover was gone. And a rebuild
counted every voter whose node was alive, whether or not that node still had the range.

**Fix.** Once a partner has disowned a leftover, a later range whose copy it has lately kept out stands in
for a route, also to settle a split in its log. Every key must still have a successor, so a last copy stays.
A replica that has no route now asks its partners, and notes which voters have given the range up. If it has
no majority without them, it is abandoned. Keys are rebuilt if all their latest replicas are abandoned or
stranded, and that needs `--accept-total-loss` unless the route itself has lost its majority.

**What failed.** Counting only the voters whose nodes list the range was rejected: a voter that missed a split
lists nothing, yet can be sent a copy and vote. So was rebuilding at the first abandoned replica, since every
live range abandons those that it sheds.

**Cost.** A survey has one more field, which release 0.1.0 neither sends nor reads. Under TLS, a partner's
tombstone from that release disowns nothing, so beside one the first case still waits for the dead node. The way
out is then to stop the leftover's node, and name it as lost too ([old-tombstone](old-tombstone.md)).

**Second reader.** The tester's fourth case, in which the route is kept but misses the end of a move, is now rebuilt
on real processes. By reading, an outsider's offer counts only for keys that have no route, since `checkNewKeys` comes
first, and only against a replica that is known to be left over. Claiming to be abandoned gains a thief nothing over
claiming to be stranded. Keys that a leader serves are still passed over, and the source is chosen as before. One more
way to the same outage was found: [stranger-without-route](stranger-without-route.md).

**Tests.** `TestRangeWithoutARouteElectsALeaderBesideALeftover`, `TestPendingSplitIsSettledByARefusedCopy`,
`TestRefusedCopiesSucceedOnlyADisownedReplicaAndOnlyForAllItsKeys` and
`TestLastReplicaIsKeptAndSaysThatItIsAbandoned` in `internal/store`, and
`TestAbandonedKeysAreRebuiltUnlessTheirRangeLivesOn` in `internal/placement/rebuild`.
