// Package routesync is the protocol that replicates routes among the coordinator's members, and
// decides when the leader may give a route to a client. It is a core. Package routesyncer gives it
// a disk and a network, and package routesim runs it through seeded faults.
//
// # The problem
//
// Routes must be monotonic. Once a client has been given a route, no later answer may have an older
// epoch for the same keys or the same range, whichever member gives it. Putting routes in the
// consensus log would guarantee that. But 640,000 routes take 48 MB, and the timestamp ceiling,
// which is in that log, must not queue behind them.
//
// So routes travel outside the log, by anti-entropy. Each member has a [Copy] of the range map. It
// pulls the changes of every other member, a page at a time, and keeps whichever route is newer, so
// the order in which it learns them does not matter. It also appends the same pages to a file. What
// remains is to tell when a new leader has all that its predecessors gave out.
//
// The obvious rule is to give a route out once a majority has saved it, and to have a new leader
// ask a majority. That rule trusts each member to know whether it still has what it once
// acknowledged. It cannot know: its disk may have been full, or rolled back to a snapshot, or
// cloned, or carried to another machine and back.
//
// # The rule
//
// The routes stay outside the log, but one small record of them goes in.
//
//  1. A leader numbers the changes to its own map. A [Position] is a leader's fence with such a
//     number. A map covers a position if it is at least as new, for every key and every range ID,
//     as that leader's map was at that number.
//  2. A member comes to cover a position only by importing the last page of a copy that covers it.
//     The positions are saved in the same page as the routes, under one checksum. So a file that
//     is truncated, old or copied claims exactly what it holds.
//  3. Before a leader gives a route out, it commits a [Watermark] to the log: a position at or
//     after that route's last change.
//  4. A new leader reads the watermark. If its map covers it, the leader is up to date, and may
//     give out any route. Until then it gives out only fresh routes, which their ranges have
//     reported in its own term. It also copies the positions that it lacks into its own
//     watermarks, so that its successor knows of them too.
//
// For example, leader A changes a route at its number 90, commits the watermark (A, 90), and
// answers a client. It dies when B has pulled only up to 80. B is elected, reads (A, 90), and finds
// that it covers only (A, 80). It pulls from C, which had all of A's changes, and then covers (A,
// 90). Had no member in reach got that far, B would have waited for each range to report.
//
// # Why it is safe
//
// By rule 3, the log's watermark accounts for every route that was ever given out. By rule 2, no
// member overstates what it has. So a leader that is up to date has every such route or a newer
// one, even if it got them from a single member. Nothing here counts members or trusts a disk. The
// only premise is that the consensus log loses no committed record. A recovery or a restore can
// lose one, so the first leader of a new generation is not up to date until every range has
// reported.
//
// A report that a range's leader makes in this term is at least as new as any route given out in an
// earlier term, provided that the reporter still leads its range. It might have been deposed
// without knowing it. So a coordinator that is not up to date has each range confirm its leadership
// with a quorum before its report counts as fresh. See TakesUnchecked in package placement.
//
// A leader does wait for a majority to have a position before it commits that watermark. That wait
// is only for availability: it lets the next leader be up to date at once. A member whose disk is
// full may therefore acknowledge from memory. One that is still loading many routes is not waited
// for, and neither is one that is far behind when no other could take its place.
//
// Two details are easy to get wrong. A page that is not the last proves nothing, because a route
// that changed again has moved to a later page. And a map that has evicted a range knows something
// that no live route shows, so pages carry tombstones too (see rangemap/tombstone.go).
//
// # Sending each change once
//
// A reader sends a version vector of the other copies that it covers, and is not sent what came
// from those (origin.go). So a restart or a change of leader moves only what the reader has missed.
//
// # Starting
//
// A file begins with a table of routes in the order of their keys (table.go). So a leader can
// answer from it within a second, while it still builds its map (preview.go). A member that has no
// file copies a peer's, which rule 2 allows.
//
// # Purges
//
// Since the newer route always wins, a false route with a huge epoch would win for good, and would
// return from any member that had kept it. An operator's [Purge] is therefore numbered, and
// committed to the log. Every page carries the number of the last purge. A member applies a purge
// before it imports a page from after it, and refuses pages from before it.
//
// A recovery can lose a purge that an absent member has applied. So each generation begins with a
// purge whose number is above all earlier ones ([Purge.CarriedInto]). A copy that agrees with the
// log keeps its routes, and any other forgets them all. A leader applies only its own log's purges.
//
// journal/route-sync.md has the designs that failed.
package routesync
