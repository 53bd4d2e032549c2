// Package placement is the placement service of one coordinator member. It takes the storage nodes'
// reports, answers clients' route lookups, and sends the storage nodes the commands that repair and
// balance the cluster. It does the I/O and the locking around three cores:
//
//   - rangemap holds what is known of ranges and storage nodes;
//   - routesync replicates the routes among members, with routesyncer for its disk and network;
//   - planner decides what should move.
//
// The wire formats are elsewhere: package pdapi translates PD's protocol into calls of this
// package, and package admin does so for operators.
//
// # Two lifetimes
//
// A [Service] lasts as long as the process, whether the member leads or not. It owns the range map
// and its lock (lockedmap.go), and keeps the map current as a follower, so that it has the routes
// when it is elected.
//
// A [Leader] lasts for one term. Everything that depends on leadership is in it: the planner, the
// storage nodes' streams and the background loops. When the term ends it is discarded, and no state
// has to be reset. A call that is still running then fails with [ErrNotLeader], and cannot affect
// the next term.
//
// Two of its parts are types of their own, which see little of the rest: the routeReader, and the
// collector of garbage.
//
// # Where state is kept
//
// What an operator decided, or a client was promised, is in the consensus log: node records, the
// policy, safe points and the route watermark (the keys are in leader.go). It is small and changes
// seldom. Routes are too large for the log, and travel by route sync. Health, sizes and loads are
// soft state, which each new leader collects again from the storage nodes.
//
// # The path of a report
//
//  1. A storage node's stream is a [Session]. Its reports wait in a bounded inbox (inbox.go).
//  2. One goroutine empties all inboxes into the range map (session.go). A report that would change
//     a route must first be confirmed by another replica (corroborate.go).
//  3. The planner finds the change in its next round, and its steps go out on the same sessions
//     (plan.go).
//
// # Why a deposed leader is harmless
//
// A leader may have been deposed without knowing it, so having a Leader proves nothing. Each answer
// is first read, and then [Leader.Confirm] has a quorum show that no later term had begun, as in
// Raft's ReadIndex. Refusals are confirmed too, since "no such node" can be as stale as any other
// answer. This is P2 in docs/promises.md. A route also waits for its watermark (routes.go).
//
// A command can be delayed after that check, so it carries the leader's fence and the range's
// epoch. A storage node ignores it if it has seen a later fence, or if the range is at another
// epoch (P3).
//
// # Locks
//
// There are two main locks, taken in this order. Leader.recordsMu allows one change of the log's
// records at a time, and is held while that change is committed. The map lock guards the range map,
// the planner and most of the Leader. Every report needs it, so it is never held while waiting for
// anything. Routes are given out without it, by a routeReader (routes.go and lockedmap.go).
package placement
