# stranger-without-route: without a route, a voter ignored the only replica that it could elect

**Status:** fixed.

**How it showed.** On real processes. A node was frozen while its range left both of its other nodes. One of
the two new nodes was then lost, and the coordinator was restored. The range had two voters of three, and one
had all its data, but it never elected a leader. `range recover` said that no keys needed rebuilding.

**Found by** a second reader of [leftover-without-routes](leftover-without-routes.md).

**Cause.** A replica hears a node only once a known replica or the route has named it. The known replicas had
left, and there was no route without a leader. The exception for a stranded replica did not apply, since the
nodes that it knew were alive.

**Fix.** A node that has left a range now always answers with the replicas that it last knew, and the asker
hears those (`internal/store/unknownsender.go`). It already asked them in turn, so any number of moves is followed.

**What failed.** Counting the replica as stranded was rejected, since it would then hear any thief.

**Cost.** That answer is a few bytes longer without TLS too. Release 0.1.0 kept no such list: see
[old-tombstone](old-tombstone.md).

**Second reader.** Nothing was found by reading. Only a replica that is heard already, or one that it has named, can name others. The names
are bounded, and are forgotten with the rest of what the replica has heard. The test passed 25 times. It was not tried again on real processes.

**Tests.** `TestVoterHearsAReplicaThatOnlyItsFormerPartnersName` in `internal/store`.
