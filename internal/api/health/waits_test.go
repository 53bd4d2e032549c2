package health

import (
	"testing"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Each node that is listed becomes a series in the metrics, and a word of every wait's command.
func TestAThiefCannotFillTheStatusWithInventedNodes(t *testing.T) {
	const silent = 1 << 30
	nodes := availability.Nodes{silent: {State: planner.Silent}}
	for id := range uint64(3) {
		lists := &protocol.Serving{WaitsFor: []uint64{silent}}
		for i := range uint64(5000) {
			lists.WaitsFor = append(lists.WaitsFor, (id+1)<<20+2*i)
			lists.Witnesses = append(lists.Witnesses, (id+1)<<20+2*i+1)
		}
		node := availability.Node{State: availability.Waiting}
		node.Evidence.Serving = lists
		nodes[rangemap.NodeID(id+1)] = node
	}
	census := Census{Waits: nodeWaits(nodes)}
	listed := census.awaitedSilent()
	if len(listed) > 1001 || listed[len(listed)-1] != silent {
		t.Errorf("%d nodes are listed, up to node %d", len(listed), listed[len(listed)-1])
	}
}
