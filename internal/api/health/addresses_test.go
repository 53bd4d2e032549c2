package health

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestEveryNodeIsProbedInTurnThoughManyNeverAnswer(t *testing.T) {
	const total = 1000
	const unreachable = 100
	nodes := make([]placement.Node, total)
	for i := range nodes {
		nodes[i].ID = rangemap.NodeID(i + 1)
		nodes[i].Holding.Incarnation.Run = 7
	}
	var book addressBook
	probed := map[rangemap.NodeID]bool{}
	now := time.Hour
	for range 60 {
		now += probeRoundEvery
		due := book.due(now, nodes)
		if len(due) > probesPerRound {
			t.Fatalf("%d probes in one round", len(due))
		}
		for _, ad := range due {
			probed[ad.node] = true
			book.note(now, ad, ad.node > unreachable)
		}
	}
	if len(probed) != total || len(book.unreachable()) != unreachable {
		t.Errorf("%d nodes were probed, and %d failed", len(probed), len(book.unreachable()))
	}

	nodes[0].Silence = time.Minute
	nodes[1].Addr = "corrected:1"
	book.due(now, nodes)
	if left := len(book.unreachable()); left != unreachable-2 {
		t.Errorf("after one node fell silent and one moved, %d are unreachable", left)
	}
}
