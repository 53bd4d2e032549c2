// Package gateway decides which frontend a gateway asks for its timestamps, and when it retries. It
// does no I/O and reads no clock, so that simulators can run it. Its owner, which is package client
// or a simulator, gives it the time and a Network.
//
// # The problem
//
// A frontend can be slow, lossy, far away or cut off from the leader, and still announce that it is
// healthy and idle. In fact a sick frontend answers few messages, so it looks the least loaded, and
// choosing by announced load sends gateways to exactly the wrong place. Choosing by each frontend's
// average wait fails too. When the leader or the gateway itself pauses, the frontend in use looks
// bad, while the others, which were measured at other times, look good.
//
// # The rules
//
// All batches go to one frontend, the current one. The others with which a session is up are
// standbys. Four rules, from the fastest to the slowest, decide what else happens.
//
//  1. Hedge (hedge.go). A batch that is later than about 98% of the others is sent again to a
//     standby, and then to each other frontend in turn. Such extra messages are paid for from a
//     token bucket that ordinary batches fill. While the frontend is saturated, hedges wait
//     longer, and a silence must be longer before it casts doubt on the path.
//  2. Fail over (choice.go). A standby overtakes the current frontend when it answers a hedge
//     first. If that happens twice in a row, the gateway moves to the standby. A late answer from
//     the old frontend brings the gateway back, unless the pause was long or keeps happening.
//  3. Race (race.go). Now and then one batch goes to two frontends at once. Whatever delays both,
//     such as a slow leader, cancels out. A series of races against one frontend is a trial, and a
//     frontend that clearly wins its trial becomes the current one.
//  4. Balance (balance.go). The loads and roles in the roster only propose a move. The proposed
//     frontend must first show in a trial that it is not slower, so a false announcement attracts
//     nobody to a slow frontend. A move for speed needs twice the difference that stops a move for
//     load, so these two rules cannot undo each other.
//
// While the current frontend demands a long pause, a calmer one takes its batches (substitute.go).
//
// Roles are ranked in tiers (roster.go). Every frontend depends on the members for its quorum
// checks, so where there are enough relays, gateways spare the members, and the leader most. A
// gateway that knows its zone ranks every frontend there above those of other zones. So it starts
// at home, leaves by the same four rules, and returns after a trial.
//
// A gateway keeps sessions with every member and a few relays (sessions.go), so a failover needs no
// handshake. While nobody answers, it connects to every other frontend that it has heard of.
//
// Where relays suffice, a fleet of 500 or more keeps the members out of all four rules, unless
// rare probes show that the members work and the relays do not (shield.go).
//
// # Why it is safe
//
// None of this affects promise P1, which package batch keeps. Whichever frontend answers, and
// however often, a batch holds only requests that were waiting before it was sent.
//
// journal/choosing-a-frontend.md has the designs that were tried, and the measurements.
package gateway
