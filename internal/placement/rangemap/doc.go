// Package rangemap is what a coordinator member knows of the cluster's data: a sorted map from keys
// to ranges, and a table of storage nodes. It is a core, with no sockets, files, goroutines or
// clock. Package placement owns the one [Map] of each member, and its lock.
//
// A range's route is the part of its description that a client needs: its bounds, its epoch, its
// replicas and its leader.
//
// # The problem
//
// The truth about a range is in that range's own Raft group, on the storage nodes. The map only
// collects reports of it, and they arrive late, twice and out of order: from the range's leader,
// from leaders that have since been deposed, from other members, and from disk. If the last report
// to arrive won, routes would go back in time. And the map survives a change of the coordinator's
// leader, so much of what it holds may be out of date without any sign of that.
//
// # The newer description wins
//
// Every range has an [Epoch]. A split or merge raises its version, and a change of replicas its
// ConfVer. Between two descriptions of one range, the higher epoch wins, and then the higher Raft
// term. Between different ranges that overlap, the higher epoch wins and evicts the other. That is
// sound because a split or merge gives its results a higher version than any of the ranges that it
// replaces, so the version of the range that holds a given key only rises.
//
// Evicting a range can leave a gap, a span of keys with no known range. A gap remembers the version
// that its keys have reached, called its floor, so that a late report cannot fill it with something
// older. The last epochs of evicted ranges are remembered too. report.go has these rules.
//
// Maps that learn from each other therefore converge, in whatever order they do it. Package
// routesync builds on that. The map numbers its changes with a [Stamp], and can list those after
// any stamp (routelog.go), including the evictions (tombstone.go).
//
// # Only a fresh range may be commanded
//
// A range is fresh if its leader has described it in the present term of the coordinator's leader,
// after storing that term's fence. From that moment the storage node ignores commands from earlier
// coordinators, so none of those can change the range behind this one's back. [Map.BeginTerm] makes
// every range stale at once. A range becomes fresh again through a report, or together with all the
// others of its node through a [Digest] (confirm.go). The planner commands only fresh ranges, which
// is P5 in docs/promises.md.
//
// # Memory
//
// The map must hold 4 million ranges in the process that also hands out timestamps, where a long
// garbage collection would show in every client's latency. So nothing that exists once for each
// range contains a pointer. Ranges are stored in slots (slot.go), keys and replicas in arenas
// (arena.go), and the order of keys in a two-level sorted list (tiling.go). The price is that a
// [Range] which the map returns shares the map's memory, and is valid only until the next change.
//
// journal/range-map.md has the measurements.
package rangemap
