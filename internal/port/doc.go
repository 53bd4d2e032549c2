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
// (behalf.go).
//
// # One caller cannot exhaust the process
//
// A limit for each connection or each message is not enough, because a caller can open more
// connections. So resources are counted by identity: a certificate's role and name or, without TLS,
// the caller's host. Three resources are bounded in this way:
//
//   - Connections. A full port takes them from the identity that has the most (conns.go).
//   - Memory for unfinished requests and unread answers (memory.go). For gRPC, meter.go works that
//     out from the HTTP/2 frames that pass, and codec.go bounds what decoding may add.
//   - Concurrent calls of the costly methods (concurrency.go).
//
// A handshake has no identity yet. Handshakes therefore take turns at the processors, so that a
// flood of them delays new connections, and spares those that are open (handshake.go). The queue
// for turns is bounded, and members have one of their own (turns.go).
//
// Without TLS, memory is bounded only for each connection, and the costly methods not at all.
//
// See journal/one-port-and-roles.md and journal/sharing-by-identity.md.
package port
