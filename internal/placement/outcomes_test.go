package placement_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestOutcomesAreKeptForEveryNodeThatMayReturn(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCScene(newGroup(t))
	tell := func(nodes, needsFrom, want uint64) {
		t.Helper()
		for node := uint64(1); node <= nodes; node++ {
			report := protocol.LockReport{Node: node, NeedsFrom: needsFrom}
			answer, err := s.leader.ReportLocks(s.ctx, report)
			if err != nil || (node == nodes && answer.KeepFrom != want) {
				t.Fatalf("outcomes are kept from %d, and not %d: %v", answer.KeepFrom, want, err)
			}
		}
	}
	tell(6, 100, 100)
	tell(5, 200, 100) // Node 6 has died.
	s.failOver(0, 1)
	tell(5, 300, 1)
	tell(6, 300, 300)
}
