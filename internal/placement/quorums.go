package placement

import (
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/outage"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/roll"
)

// This file gathers what package outage judges of the storage nodes, apart from single ranges.

// Quorums is a snapshot of the roll's keepers, and of the notaries of every node that has replicas.
type Quorums struct {
	All []outage.Quorum
	// Faults are the nodes that are silent or gone, and the notaries that an owner does not reach.
	Faults outage.Loss
	// Nodes has every node that has not been removed.
	Nodes map[uint64]QuorumNode
}

// QuorumNode is where a storage node stands, and whether it may be stopped at any moment.
type QuorumNode struct {
	Zone, Rack      string
	IsInMaintenance bool
}

// Quorums must not be called with the map lock. It fails if the term is over.
func (l *Leader) Quorums() (Quorums, error) {
	q := Quorums{Nodes: map[uint64]QuorumNode{}}
	isUp := map[uint64]bool{}
	var owners []uint64
	err := l.besideLookups(func(m *rangemap.Map) error {
		for _, n := range m.Nodes() {
			if n.State == rangemap.Removed {
				continue
			}
			id := uint64(n.ID)
			q.Nodes[id] = QuorumNode{n.Labels["zone"], n.Labels["rack"], n.Maintenance}
			isUp[id] = !n.Lost && l.now()-n.HeardAt < registry.AliveWithin
			if n.Totals.Replicas > 0 && l.hasSeats(l.nodes[n.ID]) {
				owners = append(owners, id)
			}
		}
		return nil
	})
	q.Faults.IsDown = func(node uint64) bool { return !isUp[node] }
	if ledger, found := roll.LedgerIn(l.record(roll.LedgerKey)); found {
		q.All = ledger.Quorums()
	}
	l.seats.mu.Lock()
	defer l.seats.mu.Unlock()
	q.Faults.IsCut = l.seats.Cuts()
	for _, owner := range owners {
		q.All = append(q.All, l.seats.Of(owner).Quorums(owner)...)
	}
	return q, err
}

// findMainPlaces needs the map lock.
func (l *Leader) findMainPlaces(m *rangemap.Map) outage.Main {
	replicas := outage.Replicas{}
	for _, n := range m.Nodes() {
		replicas.Add(n.Labels["zone"], n.Labels["rack"], n.Totals.Replicas)
	}
	main := replicas.Main()
	l.mainPlaces.Store(&main)
	return main
}

// MainPlaces returns the places that lately had most of the replicas. It returns false until the
// term of that fence has been set up. It never waits for the map lock, since the roll must not.
func (s *Service) MainPlaces(fence leadership.Fence) (main outage.Main, isKnown bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leader == nil || s.leader.fence != fence {
		return nil, false
	}
	if found := s.leader.mainPlaces.Load(); found != nil {
		main = *found
	}
	return main, true
}
