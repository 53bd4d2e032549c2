// Package port serves every protocol of a process on one TCP port, and dials such ports.
//
// # One port
//
// A new connection does its TLS handshake first, if the process has a certificate. Its first four
// bytes then choose a listener: gRPC, HTTP, or one of Meridian's own protocols. After that the port
// adds no goroutine, no buffer and no copy to the connection (port.go, listener.go).
//
// # Who may call what
//
// A certificate carries a role (package trust). One table says which roles may call each gRPC
// method (rights.go), and is consulted before a request is read. A member that passes a call on to
// the leader names the original caller, so that the call does not gain a member's rights
// (behalf.go). An observer is kept from all but a list of reads (observer.go).
//
// # One caller cannot exhaust the process
//
// A limit for each connection or each message is not enough, because a caller can open more
// connections. So resources are counted by identity: a certificate's role and name or, without TLS,
// the caller's host. Three resources are bounded in this way:
//
//   - Connections. A full port takes them from the identity that has the most, but keeps a
//     reserve for storage nodes, for relays and for admins (conns.go).
//   - Memory for unfinished requests and unread answers (memory.go). For gRPC, meter.go works that
//     out from the HTTP/2 frames that pass, and codec.go bounds what decoding may add. For HTTP,
//     httpmeter.go counts the bytes that arrive.
//   - Concurrent calls of the costly methods (concurrency.go).
//
// A handshake has no identity yet. Handshakes therefore need permits to compute, so that a
// flood of them delays new connections, and spares those that are open (handshake.go). The queue
// for permits is bounded, and members have one of their own (permits.go). A member also lets
// gateways in only as fast as it keeps a leader (intake.go), and those that come for their tickets
// wait at the work gate (applicants.go).
//
// Without TLS, memory is bounded only for each connection and for the process, and the costly
// methods not at all.
//
// # Nor can all callers together
//
// The process has one budget of memory (budget.go) and one of descriptors (descriptors.go), which
// follow its own limits. Near the first, large messages wait and new calls are refused as busy. The
// second gives callers what the disk and the dialled peers leave.
//
// See journal/one-port-and-roles.md, journal/sharing-by-identity.md and journal/one-budget.md.
//
// # The limits on one identity
//
// These are the limits behind docs/threat-model.md, including those that the servers on a port
// enforce. A member's certificate is exempt from those on connections and memory, and an admin's
// from those on memory.
//
//   - Connections. A process takes 50,000. It takes fewer if that is over seven eighths of its
//     limit on open files, or if they would need over half of its memory, at 44 KiB for a gateway's
//     session and 192 KiB for any other. A new one has 10 s to finish its handshake and name its
//     protocol, and an idle one is closed after 15 minutes. Callers and dialled peers together
//     leave a sixteenth of the files free, and 128 more.
//   - Messages have at most 16 MiB, or 32 MiB between storage nodes and 64 MiB between members. Of
//     a longer batch, a storage node serves the requests that fit in 15 MiB, refuses up to 4,096
//     more one by one, and then ends the stream.
//   - Unfinished requests may take 64 MiB on one connection, or 128 MiB at a storage node, and 256
//     MiB on all of an identity's. Unread answers may take 256 MiB, or 384 MiB at a storage node.
//     The first 64 KiB of a connection are free, or 2 KiB of a fast lane session's answers. Beyond
//     a limit, the identity's largest connection is closed.
//   - All callers' requests may take a sixth of the process's memory, and their answers a quarter,
//     but at least 64 and 128 MiB. One identity gets at most five eighths of each. From three
//     quarters on, a gRPC call gets ResourceExhausted unless its connection holds under 64 KiB.
//   - At a storage node, an eighth of that budget is served at once of the requests over 1 MiB,
//     and another of those over 16 KiB. One identity gets half of each. A bounded number wait, and
//     the rest are dropped, and refused after a second or more.
//   - While calls wait for that budget, a connection that holds some of it, and has moved no byte
//     for 10 s, is closed (stalled.go).
//   - Reads of the admin API that need the leader run 8 at once, and scrapes 4. Others wait for
//     2 s, and then get the status 429. An HTTP caller that stops reading is cut off in a minute.
//   - Requests count at their unpacked and decoded size. Two of over 32 KiB are unpacked at once,
//     and each identity has two places in that queue.
//   - Requests for over 64 timestamps get 64 million a second in the whole cluster, in equal
//     shares. Of the leader's 262 million a second, one relay's polls get at most 160 million, and
//     its detours 20 million more through each follower.
//   - A fast lane session may send 250,000 datagrams a second, and as many frames on its
//     connection. Package fastlane has the limits on its calls.
//   - Heartbeats, lookups and reads of the dashboard may each have a second's work waiting, or one
//     request once all identities have two seconds' work waiting. Beyond that, the caller gets the
//     HTTP status 429 or the gRPC code ResourceExhausted (package workgate).
//   - Route scans and lists of nodes run 64 at once for each method. A query for over 64 routes
//     counts as a scan.
//
// Package store has the limits of a storage node's loop, and those on its peers.
package port
