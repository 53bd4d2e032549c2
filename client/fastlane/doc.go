// Package fastlane is Meridian's own protocol for timestamps, which docs/fast-lane.md specifies. It
// has the frames, their encryption, and both ends of a session.
//
// A session opens with a ticket or over TCP. Its requests and answers then travel as UDP datagrams
// wherever those get through. A lost datagram delays only itself, where a lost TCP segment would
// hold up everything behind it for 200 ms or more. A session that has opened over TCP keeps its
// connection, which is also the fallback where UDP is blocked.
//
// The frontend's end is Accept and Session. The end that dials is called the caller, and is a
// gateway or a frontend that polls the members. A Caller keeps a Link to each frontend that it
// uses, and a Link opens one CallerSession after another. File keeper.go says when, and how.
//
// # Feature bits
//
// The rest of this comment specifies what docs/fast-lane.md leaves out. Sizes in brackets are in
// bytes. In the serial of a Welcome, bit 0 offers pacing, bit 1 Detour and Report, bit 2 proofs,
// bit 3 calls, bit 4 the leader's clock, bits 7 and 9 lookups, bit 8 zones in the roster, bit 12
// the route feed (package routefeed), bit 16 lingering, bit 17 check-ins, bit 18 lookups as
// datagrams, bit 19 tickets, and bit 20 check-ins as datagrams. Bit 21 marks a bound Open. In an
// Opened, bits 3, 7, 9 and 12 say what a connection would offer. Bit 23 is FeatureFounding. A
// caller asks for bits 3, 4, 8, 16 to 18 and 23 in the serial of its Hello. The serial of a
// member's Roster is the most gateways that it has had in the last minutes. From 500 on, a gateway
// should take turns at the members, as package gateway does.
//
// # The roster
//
// An entry has these fields, in this order:
//
//   - The length of the address (1).
//   - Flags (1): 1 for a member, 2 for the leader, 4 if it is down, 8 if a zone follows, 16 if a
//     CPU quota throttles a relay, 32 if its log fails, 64 if it refuses its certificate files, and
//     128 if it is overloaded.
//   - The number of cores that it can use (1), and its pacing interval in units of 250 µs (1).
//   - The messages that it answers each second (4), the timestamps that it hands out each second
//     (4), and the longest that it has lately held a request, in µs (4).
//   - The address, as HOST:PORT.
//   - With flag 8, the length of the zone's name (1), and that name of up to 63 bytes.
//
// # Pacing
//
// After its count, an Ask may have a delay (4), and after that the claim (24) of package proof. For
// a delay, the Answer adds an interval (4) and the time held (4). For a claim, it then adds a
// proof. The three times are in microseconds:
//
//   - The time held is how long the frontend had the Ask.
//   - The delay says how long this session's last exchange spent in queues. Take its round trip,
//     less its time held. Subtract 1.25 times the least such figure of the last 1 to 2 s, or of the
//     last 8 exchanges if those reach further back. Send 0 if that is negative, and 0xFFFFFFFF if
//     no answer has come since the last delay, or if that exchange set a new least figure.
//   - The interval is usually zero, and at most 250 ms. After an Ask, wait for the interval plus
//     the smaller of the delay and the interval. Retries, and Asks to other frontends, need not
//     wait.
//
// Lingering shortens the longest waits at the peak. If both sides have set bit 16, the interval's
// four bytes are a linger (2) and an interval (2), both in units of 4 µs. The linger is at most the
// interval. Send a batch once the linger has passed since its first request, and the interval since
// the last Ask, plus the smaller of the delay and their difference. A batch of 128 requests or more
// need not linger, and may take the linger off that gap. Forget a linger after a second without an
// answer.
//
// # Check-ins and self-reports
//
// If both sides have set bit 17, a gateway may also send a CheckIn over its connection, in place of
// each Check. A Roster answers it there.
//
// A CheckIn may end with a self-report of up to 512 bytes. Send that only to the frontend that you
// use, so that operators see your gateway once. It is a list of fields, each a tag (1), a length
// (1) and a value:
//
//   - Tag 1: an ID (8), drawn at random when the gateway starts.
//   - Tags 2, 3 and 4: its name, zone and version, in printable UTF-8 of up to 128, 63 and 32
//     bytes.
//   - Tag 5: the milliseconds since its last report (4), and the requests that were answered in
//     them (4).
//   - Tag 6: their median, p99 and longest wait in µs (4 each). The longest also counts one that
//     still waits.
//   - Tag 7, up to 10 times: a storage node that has answered no call for 8 s or more. It has the
//     node's ID (8), the milliseconds from the first lost call to the last (4) and since the last
//     (4), and their number (4).
//   - Tag 8: when its certificate ends, in Unix seconds (4), if the renewal is overdue.
//
// Unknown tags are passed over, as are further bytes after a value's numbers. A malformed
// self-report is dropped, and the rest of its CheckIn counts.
//
// # Calls
//
// A session can carry a gateway's HTTP requests for /route/v1 and /revocations, so that the gateway
// needs no other connection. Calls travel over the connection, have serials of their own, and may
// be answered in any order.
//
//   - Kind 16, Call: GET or HEAD, a space, and the path with its query, in at most 1,024 bytes.
//   - Kind 17, Result: 1 if this is the last part and otherwise 0 (1), and a part of the answer.
//     The parts together are the HTTP status (2), a line "Name: value" for each Meridian- header,
//     an empty line, and the body. Lines end with one line feed.
//   - Kind 18, Cancel: nothing. The frontend stops working on the call with this serial.
//
// A session may have 32 calls open. One for each of the two paths is always taken, and beyond those
// all sessions of one certificate have 4,096. A further call gets the status 503. A long poll for
// revocations is held for up to 5 s, or 20 s if its query has "patient".
//
// # Lookups
//
// A member that sets bit 7 takes a Lookup, kind 24, which costs the leader far less than a Call.
// Its body is up to 64 keys in 1,024 bytes. It shares the serials of calls, is answered by a
// Result, and can be cancelled. Numbers are varints here, and each string follows its length. The
// answer's first byte says what follows:
//
//   - 0: for each key in turn, the range's ID, its version and configuration version, its start and
//     end, and the number of replicas. Then each replica's ID, node and address, the leader first.
//     A range ID of 0 stands alone, and says that the range has not reported yet. The answer may
//     end early, and the caller then asks for the other keys with a Call.
//   - 1: why the member is too busy. The caller asks nobody again for about a second. A Call gets
//     the status 429 instead.
//   - 2: why the lookup has failed, such as that the frontend reaches no leader, or that the
//     session has 4 Lookups open. Another frontend may do better.
//
// A Result with the serial 0 says for how many milliseconds (2) lookups are queued. For the next 2
// s, the caller adds three times that to the 100 ms after which it may repeat a lookup elsewhere.
//
// A relay that sets bit 9 takes a Lookup whose first key is a lookup ticket, which opens no
// session: the IDs, of 8 bytes each, of the caller's sessions with up to nine members, and 16
// random bytes. One must be with the leader. The routes are then followed by a tag,
// which is the first 16 bytes of the HMAC-SHA256 of the body's length, the body, the answer's first
// byte and the routes. Its key is 32 bytes from the TLS exporter of the session with the leader,
// with the label "EXPORTER-meridian-lookups-1", and is empty in plaintext. If the tag is wrong or
// the answer is late, the caller asks the leader directly for a few seconds.
//
// # Lookups as datagrams
//
// A member that sets bit 18 also takes a Lookup of up to 256 bytes as a datagram, which is called
// an errand. Its serial is that of a call, and a Cancel over the connection applies to it. A
// session may have 4 errands open, beside its other Lookups. The answer is one datagram:
//
//   - Kind 34, Routes: for how many milliseconds the Lookup was queued (2), and then the answer
//     from its first byte on, as above. That byte may also be 3: the frontend has had an errand
//     with the same body for 25 ms, and has dropped this one. Ask again, unless that errand is
//     yours and still open.
//
// Three rules apply:
//
//   - Routes ends before the first route that would not fit, and so may have none. The caller asks
//     for the other keys over the connection.
//   - A member takes each serial once, in a replay window apart from that of Asks, and may drop any
//     errand. A retry is a new Lookup with a new serial. Package client sends one after 50 ms,
//     and counts it as a hedge. If datagrams get no answer, it goes over the connection.
//   - An errand is dropped unless it comes from the IP address of the session's connection. So a
//     caller whose errands keep getting lost should keep to the connection.
//
// In a session that a ticket has opened, a relay takes errands too. If its routes and their tag do
// not all fit, its answer is the first byte alone. The tag's key is the last 32 bytes of the keys
// of the session with the leader, if a ticket has opened that.
//
// # Frames between servers
//
// A frontend that calls another puts its address in its Hello, and its own roster entry in each
// Check. Only members and relays may send these kinds:
//
//   - Kind 9, Poll: a count (4). A count of 0 asks only who grants timestamps, and one of 2^23 who
//     leads Raft.
//   - Kind 10, PollReply: the member's ID, cluster, generation and term (8 each). From format level
//     2, the term is the timestamp lease's ballot, unless Raft's was asked for. A leader adds the
//     last timestamp that it grants, and the ID of each voter (8 each). A member that has just won
//     the lease may reply a second time, over the connection. A reply whose ID is 0 counts for
//     nothing: that member is rejoining, has just restarted, or has heard no leader for a second.
//   - Kind 12, Peer: a Raft message from one member to another, as a datagram. It also goes over
//     their own TCP connection.
//   - Kind 13, Detour: a request that a member poll the others for the sender. It is one word (4),
//     with the count in bits 0 to 23, the hops that are left in bits 24 to 30, and in bit 31
//     whether the requests are late already.
//   - Kind 14, DetourResult: the body of a leader's PollReply, which the sender has confirmed with
//     a majority.
//   - Kind 15, Report: a frontend's measurements of its links, as the JSON of a linkmap.Report.
//
// # The leader's clock
//
// A frontend must set bit 4 in its Hello, or it is refused. If the Welcome has that bit too, every
// PollReply ends with 16 more bytes, after any tags.
//
// The first 8 are the group's clock at that member, in Unix milliseconds, or 0. The last 8 are the
// leader's monotonic clock in nanoseconds: in a grant its present reading, and from a follower the
// latest that it has heard in its term, or else 0. Their top bit is no part of the reading. It says
// that both readings also stand before the tags, as the end of a proof's statement.
//
// A frontend does not count a reply for a grant of the same term if its reading is ahead of the
// grant's by more than twice the time that the check has taken, or by more than 500 ms. That is how
// a leader looks that was put back with its memory. A grant whose reading is 0 is not checked. Nor
// does a reply count, in any term, if its group's clock is not 0 and is over 1,500 ms behind the
// grant's.
package fastlane
