package placement

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// After a power cut, each of 500 nodes of one certificate lists its 24,000 replicas as waiting. So
// do 300 more, which are beyond the design's size.
func TestListsOfRangesCostNoNodeItsLease(t *testing.T) {
	l := &Leader{nodes: registry.Nodes{}, listed: map[string]listedIDs{}}
	l.serving = map[rangemap.NodeID]heardServing{}
	l.now = func() time.Duration { return 0 }
	hear := func(id rangemap.NodeID, lists protocol.Serving) error {
		if l.nodes[id] == nil {
			l.nodes[id] = &registry.Node{Record: registry.Record{Holder: "store"}}
			l.nodes[id].Record.ID = id
		}
		heard := heardServing{Evidence: Evidence{Serving: &lists}}
		err := l.makeRoomFor(&heard, l.nodes[id])
		if err == nil {
			l.serving[id] = heard
		}
		return err
	}
	waiting := protocol.Serving{Waiting: make([]uint64, 24_000), Banned: []uint64{9999}}
	for id := range rangemap.NodeID(800) {
		if err := hear(id, waiting); err != nil || len(l.serving[id].Banned) != 1 {
			t.Fatalf("node %d is refused, or its ban is dropped: %v", id, err)
		}
	}
	if l.Evidence(499).Serving == nil || l.Evidence(799).Serving != nil {
		t.Error("evidence must be kept within the limit, and unknown beyond it")
	}
	if hear(0, protocol.Serving{}) != nil || hear(799, waiting) != nil {
		t.Error("a later heartbeat is refused")
	}
	if l.Evidence(799).Serving == nil {
		t.Error("room that another node has freed is not used")
	}
	if hear(0, protocol.Serving{Banned: make([]uint64, maxPeersOfHolder)}) == nil {
		t.Error("a node gets a lease, although its bans are not kept")
	}
}
