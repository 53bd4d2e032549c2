package notary

import (
	"slices"

	"github.com/ledgerline/meridian/internal/seats"
)

// minSeatsForOldNotary is the fewest seats with which a start allows for an old notary. With three,
// that would make it wait for every one of them.
const minSeatsForOldNotary = 4

// Standing is what a node stores about its notaries. It changes rarely.
type Standing struct {
	Assignment seats.Assignment
	// Former is set if the coordinator has skipped the joint phase of a change, as it may after a
	// restore. It is the seats before that, and is needed too until ChangedAt is countersigned.
	// As in any change, a verified node goes on without them if most of them are silent.
	Former seats.Seats `json:",omitempty"`
	// ChangedAt is the serial of the first mark that covers Assignment.
	ChangedAt uint64
	// IsUnverified is set from a start that could not prove the disk current, until the notaries
	// have accepted it.
	IsUnverified bool `json:",omitempty"`
	// Era is this node's own, for its answers as a notary. Eras has the last of each notary.
	Era  uint64
	Eras map[uint64]uint64 `json:",omitempty"`
}

// Notaries returns all who are asked, in ascending order.
func (s *Standing) Notaries() seats.Seats {
	all := slices.Concat(s.Assignment.Seats, s.Assignment.Next, s.Former)
	slices.Sort(all)
	return slices.Compact(all)
}

// MayForward says whether a node with these seats may reach the log through its other notaries.
// With three, one dead node and one cut link would otherwise stop it. The price is that a notary
// which lies can speak for two seats.
func MayForward(s seats.Seats) bool { return len(s) == 3 && s.Has(seats.Log) }

// test picks out some of a node's notaries.
type test = func(notary uint64) bool

// isQuorum says whether the notaries that agree are enough to countersign.
func (s *Standing) isQuorum(agrees, isGone test) bool {
	formerAgree := s.Former.Majority(agrees) || allThatAreLeft(s.Former, agrees, isGone)
	return s.Assignment.Majority(agrees) && formerAgree
}

// verifies says whether the notaries that accept an unverified disk are enough to rule out that a
// majority has countersigned a later mark. isSound picks those whose era the disk knows. They
// have forgotten nothing since it was written. Of the other nodes one may have, and so may the log,
// whose era changes only when it is restored.
func verifies(list seats.Seats, accepts, isSound, isGone test) bool {
	unheard := len(list) - list.Count(accepts)
	isSuspect := func(notary uint64) bool { return accepts(notary) && !isSound(notary) }
	forgetful := 0
	if len(list) >= minSeatsForOldNotary && slices.ContainsFunc(list.Nodes(), isSuspect) {
		forgetful++
	}
	if list.Has(seats.Log) && isSuspect(seats.Log) {
		forgetful++
	}
	return unheard+forgetful <= len(list)/2 || allThatAreLeft(list, accepts, isGone)
}

// allThatAreLeft says that no further notary could ever agree. The others count as lost disks.
func allThatAreLeft(list seats.Seats, agrees, isGone test) bool {
	return list.Count(func(notary uint64) bool { return !agrees(notary) && !isGone(notary) }) == 0
}
