// Package routefeed is the protocol by which gateways get routes before they need them. It is a
// core, which the client and the servers share. docs/route-feed.md says how to use it.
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
// # A gateway that restarts
//
// A gateway may save an edition, and start again from that ([Saved]). It believes none of it. It
// polls as usual, and takes a saved block only in place of a fetch, if the hash is right. For the
// other blocks it asks which records have changed since its edition's date (changelog.go), and
// merges those into the saved ones. What then has the wrong hash is fetched. A Follower that is too
// far behind for patches does the same with its own table.
//
// # When a zone's leaders all move
//
// That changes every page, but no epoch, and nothing is promised of who leads. So each edition
// takes only a few bytes of such changes, and gateways go by the storage nodes' word meanwhile.
//
// journal/route-feed.md has the other designs, and the measurements.
//
// # The wire format
//
// A frontend that sets bit 12 of its Welcome's serial takes a Feed frame, kind 40. Like a Call
// (package fastlane), that is answered by Results, and can be cancelled. A session may have 8 open.
// A member also takes the same request as the body of POST /route/v1/feed, which is how other
// members and relays ask.
//
// A number is an unsigned LEB128 varint. A string is its length as a number, and then its bytes. A
// hash is the first 20 bytes of a block's SHA-256.
//
// A block is its level (a number), its start and its end (strings), and then records in the order
// of their keys. An empty end is the end of all keys. A record is two strings: its key, without the
// prefix that the block's start and end have in common, and its value. Except at level 3, the first
// key is the block's start, and each record covers the keys up to the next. The value depends on
// the level:
//
//   - Level 0, a page: nothing, if its keys have no route. Otherwise the index of the leading
//     replica (1 byte), and then numbers: the range's ID, its version, its conf_ver, and for each
//     replica its ID XOR the range's ID, and its node's ID.
//   - Level 1, a section: the hash of the page that covers the record's keys.
//   - Level 2, the root: the hash of such a section.
//   - Level 3, the nodes: a storage node's address. The key is its ID, in 8 bytes, big-endian.
//
// An edition's contents are the hash of the root, and then that of the nodes. A position in it is
// three numbers: a level, the index of a section in the root, and that of a page in the section. An
// index that does not apply is 0.
//
// A request's first byte says what it is:
//
//   - 1 is a poll. It has the contents that the caller has, or zeros, and then two timestamps as
//     numbers: after and quiet_until.
//   - 2 is the same, for a signed head.
//   - 3 is a fetch. It has the contents of an edition, and 1 to 64 positions.
//   - 4 asks for changes. It has such contents, and as numbers a date and an index, which is 0 at
//     first. A server of release 0.2.0 declines it.
//
// An answer begins with 0, or with 1 and a reason to ask another server, or with 2 if the server is
// busy and should be asked again in about a second. The answer to a fetch has each block as a
// string, and ends early once it has 128 KiB.
//
// A poll waits for a head whose date is above after. If the contents are the caller's, the date
// must be above quiet_until too. The answer has the head as a string, and then any number of steps
// as strings. A head is "route feed 1", a zero byte, the cluster's ID and the date as numbers, and
// the contents. A signed head is that inside a signed statement (package statement).
//
// A step leads from one edition to the next. It has the next contents, and then for each new block,
// parents first, its position and a patch as a string. The patch applies to the earlier edition's
// block of that level which holds the new block's start. It is a list of edits: the bytes to keep
// and the bytes to skip (numbers), and a string to insert. What is left after the last edit is
// kept. A client may ignore the steps, and fetch those blocks.
//
// An answer with changes has the index to go on from, or 0 after the last. Then come records of
// levels 0 to 2 that have changed after the date, though perhaps not all. Each is named by its
// level in one byte and its whole key, and they are in that order. A record has the number of bytes
// that its name shares with the one before it in this answer, the rest of its name as a string, and
// then 0 if it was removed, or else its value's length plus 1 and the value.
//
// # What a client must do
//
//  1. Take a new timestamp for each poll's after. Refuse a head whose date is not above it, or
//     which is of another cluster.
//  2. Under TLS, ask a relay for a signed head. Check that the signer's certificate has the role
//     member, and is not revoked.
//  3. Use a block only if its hash is the one in the head or in its parent, whether it was fetched
//     or patched.
//  4. Do not let a page's route replace a newer one from a lookup.
//  5. Pause for 450 ms before the next poll.
package routefeed
