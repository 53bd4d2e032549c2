package placement

// This file takes the news that concerns all of a node's ranges at once: which peers the node does
// not hear (rangemap/unheard.go), and which ranges it now leads (package leadhint).

import (
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/placement/leadhint"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// unheardListsPerS is how often a node's list can change, which is once in each of its ticks. A
// change takes the lock of lookups, so a stream is held to that rate.
const unheardListsPerS = 10

// TakeUnheard takes the list of the peers that a node does not hear.
func (s *Session) TakeUnheard(node rangemap.NodeID, list rangemap.Unheard) error {
	if err := s.unheardLists.Wait(s.ctx); err != nil {
		return err
	}
	var changed []rangemap.NodeID
	err := s.asNode(node, func(m *rangemap.Map) error {
		changed = m.SetUnheard(m.Node(node), list, s.leader.now())
		return nil
	})
	if len(changed) > 0 {
		s.leader.reviews.add(node, changed)
	}
	return err
}

// leadHints has a lock of its own, which is taken last, so that heartbeats wait for no lookup's
// hold of the map.
type leadHints struct {
	mu    sync.RWMutex
	table leadhint.Table
}

func (h *leadHints) take(node rangemap.NodeID, evidence Evidence, now time.Duration) {
	list := leadhint.List{Stamp: evidence.Stamp, Until: now + EvidenceLifetime}
	if evidence.Serving != nil {
		list.Served = evidence.Served
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.table.Put(node, list, now)
}

// apply is for the copy of a route that is about to be given to a gateway.
func (h *leadHints) apply(route *rangemap.Range) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	route.Leader = h.table.LeaderOf(route)
}
