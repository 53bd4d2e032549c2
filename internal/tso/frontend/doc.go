// Package frontend is the part of a member or relay that gateways get their timestamps from. It
// keeps nothing but the requests that wait, and it holds those through a failover.
//
// # The problem
//
// One leader hands out all timestamps, and a majority of the members must confirm each of its
// answers (package quorum explains why). Thousands of gateways send over a million requests a
// second. The cost is in messages, not in timestamps, so the leader cannot answer them all itself.
//
// The obvious remedy is to fetch a block of timestamps ahead, and hand it out later. That breaks
// promise P1 (docs/promises.md): a request sent after some gateway has received timestamp 100
// could be given 50 from an old block.
//
// # The rule
//
// A frontend gathers the requests that have arrived, and then polls the members once for all of
// them. The leader's reply has a grant: as many consecutive timestamps as the batch needs. Once a
// majority has confirmed the grant, the frontend splits it among those requests. A request that
// arrives after the poll has left waits for the next poll, and what is left over is thrown away.
//
// # Why it is safe
//
// The leader took every timestamp of a grant after the poll left, and the poll left after every
// request in it arrived. So each timestamp is above all that anyone had received before its request
// was sent. Package batch enforces the rule, and package quorum the confirmation. All else in this
// package only decides when a request is served, or refuses it.
//
// # The path of a request
//
//  1. A caller opens a session with a ticket (tickets.go) or over TCP (session.go), and then sends
//     its batches as datagrams. Package fastlane has the wire format.
//  2. One of a few event loops reads them (loop.go). Each loop has its own thread, sockets and
//     queue. Package udp has the system calls. Requests that come over TCP, from stock PD clients
//     or from this process reach a loop through its inbox (inbox.go).
//  3. The loop makes the quorum check (poll.go). In a member it also answers the polls of others.
//  4. The loop splits the grant and answers (outbox.go). Under TLS, a relay adds a proof
//     (prove.go). A pool of goroutines writes the answers of stock clients (writers.go).
//
// # Beside that path
//
//   - pacer.go is congestion control: it tells gateways how often they may ask. surge.go makes it
//     quick, linger.go prepares gateways for bursts, pause.go keeps a pause from misleading it, and
//     pollgap.go paces a relay's polls.
//   - peak.go fits the loops to the load, and gives them cores of their own (package cores).
//   - share.go and backlog.go keep one identity from starving the others.
//   - roster.go keeps the roster, the list of frontends and their loads that gateways choose from.
//   - report.go tells the members how good this frontend's links to them are (package linkmap).
//   - call.go carries gateways' lookups of routes and polls for revocations over their sessions.
//   - confirm.go answers "who leads now?" for the rest of the process.
//
// journal/fast-lane.md and journal/quorum-check.md say why it is built this way.
package frontend
