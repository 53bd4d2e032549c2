// Package listvote elects the leaders of resting ranges, thousands at a time. It does no I/O.
//
// # The problem
//
// When a zone is lost, each node that survives must take over thousands of idle ranges. To wake a
// range for Raft's election costs three state machines, a dozen messages, an entry on every disk,
// and seconds of ticks. A node wins about 100 such elections a second, and has no time for clients
// meanwhile.
//
// # The rule
//
// The election is Raft's own, with its pre-vote. But each message is one [Line] of a list that
// covers all the ranges which two nodes share, and all the votes of a list take one synced write.
//
//	candidate                     voter
//	Canvass   ------------------> has no leader that works
//	stands    <------------------ Willing
//	Request   ------------------> votes
//	leads     <------------------ Vote
//	Leading   ------------------> follows
//	          <------------------ Following
//
// A leader's HandOver has a follower stand at once. Leading also tells a node that returns of the
// terms that it has missed.
//
// Only a plain replica takes part: it rests, it has applied its whole log, all its range's replicas
// are voters, and no merge is under way. It heeds only lines from another of those replicas, whose
// log ends at the same index. Whatever else happens is left to ordinary Raft, which takes over from
// any step, since a term and a vote mean the same to both.
//
// The winner appends no entry until a write or a command wakes it, and serves reads at once.
//
// # Why the rule is safe
//
// An applied entry is committed. So two replicas that have applied their whole logs, to the same
// index, have the same log and the same list of voters. Raft would let either vote for the other.
// Each casts one vote in a term, which is synced and countersigned before anyone hears of it, so a
// term has one leader, and that leader has every committed entry.
//
// Raft's leader appends an entry to find out which of its entries are committed. This one knows
// that all are. An old leader may hold a later entry. That is not committed, since a majority lacks
// it and has left its term. But it stays possible until the new leader's first entry is committed,
// so a read can miss a write that then takes effect. Nobody has been told that write's outcome, so
// it is like one whose request was slow.
//
// No step uses a clock. A voter can lie, as it can to Raft. Its false Vote does the same harm as
// there, and its other lines can only begin terms.
//
// spec/lists.pml is a model of these rules, and journal/elections-in-lists.md has the measurements.
package listvote
