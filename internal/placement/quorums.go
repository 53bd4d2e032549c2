package placement

import (
	"slices"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/outage"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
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
	// RollKeepers counts those of the latest roll, and is 0 if there is none.
	RollKeepers int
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
		for _, n := range m.NodesAndKeepers() {
			if n.State == rangemap.Removed {
				continue
			}
			id := uint64(n.ID)
			q.Nodes[id] = QuorumNode{n.Labels["zone"], n.Labels["rack"], n.Maintenance}
			isUp[id] = !n.Lost && l.now()-n.HeardAt < rangemap.AliveWithin
			if n.Totals.Replicas > 0 && l.hasSeats(l.nodes[n.ID]) {
				owners = append(owners, id)
			}
		}
		return nil
	})
	q.Faults.IsDown = func(node uint64) bool { return !isUp[node] }
	q.All = l.keeperQuorums()
	ledger, _ := roll.LedgerIn(l.record(roll.LedgerKey))
	q.RollKeepers = len(ledger.Latest.Counted())
	l.seats.mu.Lock()
	defer l.seats.mu.Unlock()
	q.Faults.IsCut = l.seats.Cuts()
	for _, owner := range owners {
		q.All = append(q.All, l.seats.Of(owner).Quorums(owner)...)
	}
	return q, err
}

// keeperQuorums leaves out the keepers that fail to store the roll. It is empty without a roll.
func (l *Leader) keeperQuorums() []outage.Quorum {
	ledger, found := roll.LedgerIn(l.record(roll.LedgerKey))
	if !found {
		return nil
	}
	quorums := ledger.Quorums()
	for i := range quorums {
		quorums[i].Machines = slices.DeleteFunc(quorums[i].Machines, l.failsAsKeeper)
	}
	return quorums
}

func (l *Leader) failsAsKeeper(node uint64) bool {
	failing := l.failingKeepers.Load()
	return failing != nil && slices.Contains(*failing, node)
}

// reachedIn leaves out of a quorum the keepers that have yet to answer this leader. Those count as
// failing only after some seconds, and maintenance must not rely on them meanwhile.
func (l *Leader) reachedIn(quorum outage.Quorum) outage.Quorum {
	if quorum.Of == outage.Keepers {
		quorum.Machines = slices.DeleteFunc(slices.Clone(quorum.Machines), l.isUnreached)
	}
	return quorum
}

func (l *Leader) isUnreached(node uint64) bool {
	reached := l.reachedKeepers.Load()
	return reached == nil || !slices.Contains(*reached, node)
}

// findNeeds needs the map lock.
func (l *Leader) findNeeds(m *rangemap.Map) outage.Needs {
	replicas := outage.Replicas{}
	for _, n := range m.Nodes() {
		replicas.Add(n.Labels["zone"], n.Labels["rack"], n.Totals.Replicas)
	}
	sparesTwo := func(r planner.Rule) bool { return r.Replicas >= 5 }
	needs := outage.Needs{
		Main: replicas.Main(), TwoSpare: slices.ContainsFunc(l.planner.Policy().Rules, sparesTwo),
	}
	l.needs.Store(&needs)
	return needs
}

// Needs returns what the replicas lately needed. It returns false until the term of that fence has
// been set up. It never waits for the map lock, since the roll must not.
func (s *Service) Needs(fence leadership.Fence) (needs outage.Needs, isKnown bool) {
	l := s.leaderOf(fence)
	if l == nil {
		return needs, false
	}
	if found := l.needs.Load(); found != nil {
		needs = *found
	}
	return needs, true
}

// NoteFailingKeepers takes the nodes that fail to store the rolls of the term of that fence.
func (s *Service) NoteFailingKeepers(fence leadership.Fence, nodes []uint64) {
	if l := s.leaderOf(fence); l != nil {
		l.failingKeepers.Store(&nodes)
	}
}

// NoteReachedKeepers takes the nodes that have answered the roll's calls in the term of that fence.
func (s *Service) NoteReachedKeepers(fence leadership.Fence, nodes []uint64) {
	if l := s.leaderOf(fence); l != nil {
		l.reachedKeepers.Store(&nodes)
	}
}

// leaderOf returns nil unless the term of that fence is the last that was set up.
func (s *Service) leaderOf(fence leadership.Fence) *Leader {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leader == nil || s.leader.fence != fence {
		return nil
	}
	return s.leader
}
