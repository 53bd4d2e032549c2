package safety

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// There has been no rebuild, and two replicas of three are current. Their nodes are restarted,
// which ends their serving leases as an outage of 40 s would.
func TestRangesServeAfterARestoreThoughADiskWasLostAcrossIt(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "kept")
	s.awaitQuiescence()
	backup := s.backUp()
	s.awaitKeepers(3)
	s.must(s.Members[0].Wipe())
	for _, n := range s.Stores {
		n.Kill()
	}
	s.must(s.Stores[2].Wipe(), s.Stores[0].Start(), s.Stores[1].Start(), s.Stores[2].Start())
	s.restoreMustAskFor(backup, "a,3")
	s.restoreNaming(backup, "a", "--disk-lost", "3")
	s.must(s.Members[0].Start())
	s.findLeader()
	s.mustHold("x", "kept")
}
