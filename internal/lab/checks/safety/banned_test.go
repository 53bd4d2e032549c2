package safety

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// After a disaster the honest storage nodes are still off, so only the thief answers the restore.
func TestTheOnlyStoreThatAnswersARestoreCannotHaveTheOthersGivenUp(t *testing.T) {
	labtest.AtFirstLevel(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, TLS: true})
	s.write("x", "", "money")
	backup := s.backUp()
	for _, n := range s.Stores {
		n.Kill()
	}
	thief := lieToRecovery(t, s.Cluster, 1, pdext.RecoveryInfo{
		Cluster: s.header.ClusterId, WallMillis: time.Now().UnixMilli(),
		Banned: []rangemap.NodeID{1, 2, 3},
	})
	member := s.Members[0]
	s.must(member.Wipe())
	restore := []string{
		"restore", backup, "--name", member.Name, "--data", member.DataDir(), "--stores", thief,
		"--yes", "--certs", s.Certs(trust.Admin),
	}
	_, err := labtest.RunNaming(t, restore...)
	if err != nil && strings.Contains(err.Error(), "named thief") {
		_, err = labtest.RunNaming(t, append(restore, "--dry-run", "--given-up", "1,2,3")...)
		s.must(err)
		_, err = labtest.RunNaming(t, append(restore, "--ignore-store", "thief")...)
	}
	s.must(err, member.Start())
	s.findLeader()
	for _, n := range s.Stores {
		s.must(n.Start())
	}
	labtest.Await(t, func() error {
		if s.logged(s.Stores[0], "was removed from the cluster") > 0 {
			t.Fatal("every honest node has been given up for good")
		}
		_, err := s.read("x")
		return err
	})
	s.mustHold("x", "money")
}
