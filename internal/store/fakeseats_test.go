package store

import (
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/seats"
)

// fakeNotaryDeadAfter is the real coordinator's wait.
const fakeNotaryDeadAfter = 10 * time.Second

// fakeSeating is the fake coordinator's part in choosing notaries. It runs the table that ships, at
// each heartbeat. The fake coordinator's mutex guards it.
type fakeSeating struct {
	// onlyLog gives every node the log for its one notary.
	onlyLog bool
	table   seats.Table
	heardAt map[uint64]time.Time
	// lastHeardAt is the time of the last heartbeat of any node.
	lastHeardAt time.Time
}

func (p *fakeCoordinator) hasSeats() bool {
	return p.fence != (leadership.Fence{}) && p.formatLevel >= 2
}

func (p *fakeCoordinator) reviewSeats(from uint64, consent seats.Consent) {
	s := &p.seating
	now := time.Now()
	if now.Sub(s.lastHeardAt) > fakeNotaryDeadAfter/2 {
		// After an outage, a real coordinator counts silences from the start of its term.
		s.heardAt = map[uint64]time.Time{}
	}
	s.lastHeardAt = now
	s.heardAt[from] = now
	if !p.hasSeats() || s.onlyLog {
		return
	}
	s.table.NoteConsent(from, consent)
	review := seats.Review{Generation: p.fence.Generation, IsSettled: true}
	for _, id := range slices.Sorted(maps.Keys(p.nodes)) {
		if p.nodes[id].State == metapb.StoreState_Tombstone {
			continue
		}
		if s.heardAt[id].IsZero() {
			s.heardAt[id] = now
		}
		review.Nodes = append(review.Nodes, p.asNotary(id, now.Sub(s.heardAt[id])))
	}
	// A change that is agreed is completed by the next review.
	for range 2 {
		for node, record := range s.table.Review(review) {
			s.table.Put(node, record)
		}
	}
}

func (p *fakeCoordinator) asNotary(id uint64, silence time.Duration) seats.Node {
	labels := map[string]string{}
	for _, label := range p.nodes[id].Labels {
		labels[label.Key] = label.Value
	}
	n := seats.Node{ID: id, Zone: labels["zone"], Rack: labels["rack"], Host: labels["host"]}
	switch {
	case p.isGoneAsNotary(id):
		n.Health = seats.Gone
	case silence >= fakeNotaryDeadAfter:
		n.Health = seats.Dead
	case silence >= 2*time.Second:
		n.Health = seats.Quiet
	}
	return n
}

func (p *fakeCoordinator) isGoneAsNotary(id uint64) bool {
	_, isDrained := p.drained.Load(id)
	return isDrained || (p.nodes[id] != nil && isGone(p.nodes[id]))
}

func (p *fakeCoordinator) seatingOf(node uint64) pdext.Seating {
	if !p.hasSeats() {
		return pdext.Seating{}
	}
	s := pdext.Seating{Assignment: p.seating.table.Of(node).Assignment, Addrs: map[uint64]string{}}
	for _, notary := range s.Nodes() {
		if p.isGoneAsNotary(notary) {
			s.Gone = append(s.Gone, notary)
		} else {
			s.Addrs[notary] = p.nodes[notary].GetAddress()
		}
	}
	return s
}

// isSeated says that a node obeys its last assignment, and that no change is to follow.
func (p *fakeCoordinator) isSeated(n *node) bool {
	defer p.locked()()
	if !p.hasSeats() || p.seating.onlyLog {
		return true
	}
	a := p.seating.table.Of(n.id)
	hasHeardAll := len(p.seating.heardAt) >= len(p.nodes) && len(p.stats) >= len(p.nodes)
	isAdopted := n.notaries.Assignment().Version == a.Version
	return hasHeardAll && a.Seated && !a.IsChanging() && isAdopted
}
