package safety

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// There has been no rebuild, and two replicas of three are current. Their nodes are restarted,
// which ends their serving leases as an outage of 40 s would.
func TestRangesServeAfterARestoreThoughADiskWasLostAcrossIt(t *testing.T) {
	knownbug.Expect(t, "disk-lost-across-restore", "served only after `node remove`")
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "kept")
	s.awaitQuiescence()
	backup := s.backUp()
	for _, n := range s.Stores {
		n.Kill()
	}
	s.must(s.Stores[2].Wipe())
	s.restore(backup)
	s.must(s.Members[0].Start(), s.Stores[0].Start(), s.Stores[1].Start(), s.Stores[2].Start())
	s.findLeader()
	s.awaitLog(s.Stores[2], "storage node is up", 2)
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); {
		if _, err := s.read("x"); err == nil {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	s.mustRun("node", "remove", "3", "--yes")
	s.mustHold("x", "kept")
	t.Fatal("the range served only after `node remove`")
}
