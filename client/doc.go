// Package client connects a gateway to Meridian. A [Client] gets timestamps from Meridian's
// timestamp oracle (TSO), and a [Router] finds the storage nodes that hold a key.
//
// Make one Client for the process, and share it. It batches the requests of all goroutines, finds
// the cluster's other addresses by itself, and waits through failovers without returning errors.
//
// # The promise
//
// Every timestamp is unique, and is greater than every timestamp that any client had received
// before it was requested. The documents call this P1. The client keeps its part by never fetching
// ahead: a request is served only by a message that was sent after the request was made.
//
// # How the code is divided
//
// A member is a process of Meridian's Raft group, and a relay is a stateless helper that takes load
// off the members. Both have a frontend, which is the part that gateways talk to.
//
// This package owns the sockets, the timers and the one lock. The decisions are made in packages
// that do no I/O, so that simulators can run them: batch decides which requests share a message,
// and gateway decides which frontend gets it and when to retry. Package fastlane is the wire
// format, and package proof checks the answers of relays. Those four are public only because the
// servers use them too, and they may change in any release.
package client
