// Package routefeed is the protocol by which gateways get routes before they need them. It is a
// core, which the client and the servers share. docs/route-feed.md has the wire format.
//
// # The problem
//
// A lookup fetches one route from the leader. So 2,500 gateways would take a day to learn 640,000
// routes each. They need the routes in bulk, and from followers and relays. But a follower's map
// may be behind, or may have a route that the leader must not give out yet, and a relay may lie.
// And a feed that is numbered by its leader would start every gateway afresh at each failover.
//
// # Editions
//
// The leader cuts its map into pages of about 256 routes. Sections list the hashes of the pages,
// and a root those of the sections, which makes a Merkle tree. One more [Block] has the storage
// nodes' addresses. One state of all these is an edition, and its [Contents] name it. The cuts
// depend on the keys alone (content-defined chunking), so another leader that has the same routes
// makes the same blocks, and a failover sends next to nothing.
//
// Several times a second, the leader takes these steps, in this order.
//
//  1. It takes a timestamp, which is the edition's date.
//  2. If it is up to date (package routesync), it cuts again every page in which an epoch has
//     changed (package routepager).
//  3. It waits for the log's watermark to cover those pages, and makes a quorum check, just as it
//     does for a lookup.
//  4. It signs a [Head], which has the cluster, the date and the contents.
//
// A [Follower] takes a new timestamp, and polls for a head with a later date. It then fetches the
// blocks that it wants and lacks, and checks each against the hash in its parent. A gateway is a
// Follower. So is each member and relay, which keeps whole editions in an [Archive], and answers
// from that with bytes that all its callers share. It keeps nothing for a caller between requests.
//
// A head comes with patches that turn the caller's blocks into the new ones, unless the caller is
// too far behind. They only save fetches. Their results are checked like any other block.
//
// # Why it is safe
//
// An edition that a gateway accepts is, in effect, the leader's answer to a scan which that gateway
// has just asked for. Its date is above a timestamp that the gateway had asked for, so by P1 the
// leader got the date after that request. Steps 2 and 3 came later still. Therefore:
//
//   - No poll is answered without a majority (P2). One quorum check serves the whole fleet. A fetch
//     needs none, since it only completes the answer to a poll.
//   - No epoch in the edition is older than one that anybody had been given before the poll. By the
//     watermark, none is newer than what any later leader will give out (P3).
//   - A relay can neither forge a route nor replay an old one. It can only withhold, and the
//     gateway then asks elsewhere.
//
// None of this rests on a clock. Dates are compared only as timestamps.
//
// A [Table] keeps an old page until its successor has come, as any cache keeps old routes. Blocks
// enter it only under the latest head, so for each key it only moves forward. A lookup may be ahead
// of it, and client/routecache.go keeps the Router from going back to the table then.
//
// # When a zone's leaders all move
//
// That changes every page, but no epoch, and nothing is promised of who leads. So each edition
// takes only a few bytes of such changes, and gateways go by the storage nodes' word meanwhile.
//
// journal/route-feed.md has the other designs, and the measurements.
package routefeed
