// Package workgate keeps placement's work from taking the processors from timestamps and Raft.
//
// # The problem
//
// Go's scheduler has no priorities. If 2,500 callers each have a lookup ready, a step of Raft waits
// behind all of them, and the followers replace a leader that is late by 20 ms. A limit on the
// handlers that run at once does not help. Most of a lookup's time goes to TLS, HTTP/2 and system
// calls, which are outside the handler, and most of the handler's time is a wait for the quorum.
//
// # The rule
//
// All work names its estimated processor time, and starts only as fast as a token bucket of such
// time allows. The rest is parked, and its callers send nothing more meanwhile. The rate falls
// whenever an ordinary goroutine is found to run late, so the estimates need only be right in
// relation to each other.
//
// Parked work is ordered by self-clocked fair queueing. Classes share the budget by weight, and the
// identities within a class equally. Strict priorities would let one stolen certificate of a
// storage node stop all lookups.
//
// Work whose caller has left is dropped when its turn comes, at no cost. Work that would make a
// queue too long is refused at once.
//
// # Before the gate
//
// TLS and HTTP/2 run before anything knows what a request is. If thousands of connections have data
// at once, that alone fills the run queues. So their goroutines first pass a [Turnstile], which
// lets them into the scheduler a few at a time, and stops for [Lulls] in which the queues drain.
//
// journal/work-gate.md and journal/run-queues.md have the measurements.
package workgate
