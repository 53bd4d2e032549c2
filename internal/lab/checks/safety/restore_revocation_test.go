package safety

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/trust"
)

// The backup is older than the revocation, which every storage node has on its disk.
func TestARevocationOutlastsARestore(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, TLS: true})
	s.write("x", "", "old")
	backup := s.backUp()
	honest := guest(t, s.Cluster, trust.Gateway, "honest")
	thief := guest(t, s.Cluster, trust.Gateway, "thief")
	s.mustRun("cert", "revoke", "--role", "gateway", "--name", "thief", "--yes")
	awaitRefusal(t, honest, thief, s.Nodes()...)

	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	time.Sleep(10 * time.Second) // The nodes hear the new list, and could tell of the old one.
	for _, n := range s.Nodes() {
		if knock(t, thief, n) == nil {
			t.Errorf("%s answers the revoked certificate again", n.Name)
		}
	}
}
