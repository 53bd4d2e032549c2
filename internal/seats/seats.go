package seats

import (
	"slices"

	"github.com/ledgerline/meridian/internal/outage"
)

const (
	// Log stands for the coordinator's log where a notary's node ID is expected. No node has it.
	Log uint64 = 0
	// Max is the most seats that a node has.
	Max = 6
	// Spread is the most seats that are spread over failure domains. If storage nodes fill them
	// all, the log may get one more.
	Spread = 5
)

// Seats lists one node's notaries in ascending order, so Log comes first if it has a seat. A list
// is replaced, and never changed.
type Seats []uint64

// IsValid says that the list is in order, and that it is not too long.
func (s Seats) IsValid() bool {
	isDistinct := len(slices.Compact(slices.Clone(s))) == len(s)
	return len(s) <= Max && slices.IsSorted(s) && isDistinct
}

// Has says whether a notary has a seat.
func (s Seats) Has(notary uint64) bool { return slices.Contains(s, notary) }

// Nodes returns the notaries that are storage nodes.
func (s Seats) Nodes() []uint64 {
	if s.Has(Log) {
		return s[1:]
	}
	return s
}

// Count says how many notaries pass a test.
func (s Seats) Count(passes func(notary uint64) bool) (passed int) {
	for _, notary := range s {
		if passes(notary) {
			passed++
		}
	}
	return passed
}

// Majority says whether most notaries pass a test. It is false if there are no seats.
func (s Seats) Majority(passes func(notary uint64) bool) bool { return s.Count(passes) > len(s)/2 }

// quorumOf is for the storage nodes among so many seats. The other seats count as sure to answer,
// as the log's is while the members have a majority.
func quorumOf(owner uint64, nodes []uint64, size int) outage.Quorum {
	needed := size/2 + 1 - (size - len(nodes))
	return outage.Quorum{Of: outage.Notaries, Owner: owner, Machines: nodes, Needed: needed}
}

// CouldAnswerBanned says whether a node that is given up could still get the word of a majority.
// isUnaware picks the notaries that may run without having banned it. The log never answers such a
// node. From five seats up there is room to allow for one more notary that forgets its ban, because
// its disk is put back, or because it is a copy whose original is among the lost.
func (s Seats) CouldAnswerBanned(isUnaware func(notary uint64) bool) bool {
	unaware := Seats(s.Nodes()).Count(isUnaware)
	if len(s) >= Spread {
		unaware++
	}
	return unaware > len(s)/2
}

// Assignment is what a node must know of its seats. It is zero where there are none: at format
// level 1, and under PD.
type Assignment struct {
	// Version rises whenever Seats or Next changes, across generations too.
	Version uint64 `json:"version"`
	// Seats are the notaries that verify a start. Next is empty unless they are being changed.
	Seats Seats `json:"seats"`
	Next  Seats `json:"next,omitempty"`
	// Seated says that a change has been completed. Until then the log has the only seat, and the
	// node may not have heard even of that.
	Seated bool `json:"seated,omitempty"`
}

// IsZero says that there are no seats.
func (a Assignment) IsZero() bool { return len(a.Seats) == 0 }

// IsChanging says whether the seats are in the joint phase.
func (a Assignment) IsChanging() bool { return len(a.Next) > 0 }

// Majority says whether the notaries that pass a test are enough to countersign.
func (a Assignment) Majority(passes func(notary uint64) bool) bool {
	return a.Seats.Majority(passes) && (!a.IsChanging() || a.Next.Majority(passes))
}

// Quorums returns those without which the owner pauses.
func (a Assignment) Quorums(owner uint64) []outage.Quorum {
	quorums := []outage.Quorum{quorumOf(owner, a.Seats.Nodes(), len(a.Seats))}
	if a.IsChanging() {
		quorums = append(quorums, quorumOf(owner, a.Next.Nodes(), len(a.Next)))
	}
	return quorums
}

// Nodes returns the storage nodes that have a present or a next seat, in ascending order.
func (a Assignment) Nodes() []uint64 {
	nodes := slices.Concat(a.Seats.Nodes(), a.Next.Nodes())
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// Consent is a node's answer to a change of its seats. Its zero value consents to nothing. Only a
// process whose disk is verified gives it.
type Consent struct {
	// Version is that of the joint assignment. The node has synced it and obeys it, and a majority
	// of the next seats has countersigned that write.
	Version uint64
	// ByBoth says that a majority of the present seats has countersigned it too.
	ByBoth bool
}
