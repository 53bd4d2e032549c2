// Package linkmap is what a member knows of every frontend's links to the members. From that it
// decides when the leader should hand over to another member, and tells operators which machine or
// link is at fault. It is a core: it has no sockets, files, goroutines or wall clock.
//
// # The problem
//
// In Raft, members judge a leader by its heartbeats. A leader that is slow, lossy, short of CPU or
// cut off from the relays still sends those, and so goes on leading however badly it serves.
//
// # The rule
//
// Every frontend reports its round trip and its loss to each member. The leader works out how long
// a quorum check takes each frontend now, and how long it would take under each other member
// (compare.go). It hands over to a member that has been clearly better, for 300 ms, for most of the
// frontends to which it makes a difference (judge.go).
//
// # Why leadership cannot bounce
//
// The comparison is between members, so noise that all of them share causes no handover. What it
// cannot see is a cost that comes with leading, such as a leader's extra work: under that, every
// leader would look worse than its followers. So unless the old leader stays slow after a handover,
// the next handover needs a far larger gain, or one that lasts far longer (backoff.go). Besides, a
// leaky bucket bounds the rate of handovers, whatever their cause. And a leader that knows of such
// a cost, because handshakes or lookups are waiting for it, asks for a wide margin from the start.
//
// # Why a lying relay can do little
//
// A report can only cause a handover, which is safe at any time. All the relays on one host under
// one certificate weigh at most 30% together. That is too little to cause a handover, or to block
// one that all others want.
//
// # What operators see
//
// survey.go averages the reports over a few seconds, and diagnose.go names the smallest part that
// explains the degraded links. history.go remembers why the leader last changed.
//
// journal/sick-links.md has the designs that were tried, and the runs that chose the numbers.
package linkmap
