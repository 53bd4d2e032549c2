package keepers

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/trust"
)

// restoreArgs says only that the members are switched off.
func (s *scene) restoreArgs(backup string) []string {
	return []string{
		"restore", backup, "--name", "a", "--data", s.Members[0].DataDir(), "--yes",
		"--switched-off", "a,b,c", "--certs", s.Certs(trust.Admin),
	}
}

func (s *scene) loseMembers() {
	for _, n := range s.Members {
		s.must(n.Wipe())
	}
}

// restoreMustDistrustTheRoll requires that a restore which hears every keeper still asks for the
// members' disks and the time.
func (s *scene) restoreMustDistrustTheRoll(backup string) {
	s.t.Helper()
	var addrs []string
	for _, n := range s.Keepers {
		addrs = append(addrs, n.Addr)
		labtest.Await(s.t, func() error {
			return s.GetWithin(s.t.Context(), n, pdext.RecoveryInfoPath, new(pdext.RecoveryInfo))
		})
	}
	args := append(s.restoreArgs(backup), "--stores", strings.Join(addrs, ","))
	labtest.Await(s.t, func() error {
		printed, err := labtest.Run(s.t, args...)
		if err == nil {
			s.t.Fatalf("the restore goes by a roll that binds nobody: %s", printed)
		}
		if !strings.Contains(err.Error(), "add --disk-lost a,b,c,later-members --off-by") {
			return err
		}
		return nil
	})
}

// An earlier restore of the same backup may have begun a group that never reached the keepers.
func TestKeepersCannotVouchForABackupThatHasNoRoll(t *testing.T) {
	t.Parallel()
	s := &scene{Cluster: labtest.Start(t, cluster.Config{TLS: true}), t: t}
	backup := s.backUp()
	for range 3 {
		n, err := s.Add(cluster.Keeper)
		s.must(err)
		s.revive(n)
	}
	s.awaitHolders(s.Keepers...)
	s.loseMembers()
	s.restoreMustDistrustTheRoll(backup)
}

//suite:steady The wait is short, and elections can outlast it.
func TestABackupJustAfterTheThirdKeeperHasTheRoll(t *testing.T) {
	t.Parallel()
	s := &scene{Cluster: labtest.Start(t, cluster.Config{TLS: true, Faulty: true}), t: t}
	for range 3 {
		n, err := s.Add(cluster.Keeper)
		s.must(err)
		s.revive(n)
	}
	for _, n := range s.Keepers {
		s.awaitNewID(n)
	}
	if ledger := s.ledger(); len(ledger.Latest.Keepers) == 0 {
		t.Error("the backup has no roll")
	}
}

func TestAKeeperThatIsRefusedTellsARecoveryOfThatGeneration(t *testing.T) {
	s := start(t, cluster.Config{})
	backup := s.backUp()
	s.loseMembers()
	refused := s.Keepers[0]
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, s.restoreArgs(backup)...)
		return err
	})
	refused.Kill()
	s.revive(s.Members...)
	s.timestamp()
	refused.SetFlag("--advertise", s.Keepers[1].Addr)
	s.revive(refused)
	s.awaitLog(refused, "duplicate address")
	var info pdext.RecoveryInfo
	s.must(s.GetWithin(t.Context(), refused, pdext.RecoveryInfoPath, &info))
	if info.Fence.Generation <= 1 {
		t.Errorf("the keeper has spoken to a later leader, and tells of %v", info.Fence)
	}
}

// The group serves without a roll from then on. A supervisor starts the keepers again and again.
//
//suite:steady One leader must see a node silent for 10 s before it gives that node up.
func TestKeepersThatKnowOfTheirRemovalVouchForNoRoll(t *testing.T) {
	s := start(t, cluster.Config{})
	backup := s.backUp()
	remove := []string{"node", "remove", "--yes"}
	for _, n := range s.Keepers {
		remove = append(remove, fmt.Sprint(s.idOf(n)))
		n.Kill()
	}
	labtest.Await(t, func() error {
		_, err := labtest.RunNaming(t, slices.Concat(remove, s.OperatorFlags())...)
		return err
	})
	told := s.Keepers[0]
	s.revive(told)
	if err := told.AwaitCrash(labtest.Context(t)); !strings.Contains(fmt.Sprint(err), "status 4") {
		t.Fatalf("a keeper that was removed ends with %v", err)
	}
	s.loseMembers()
	s.revive(s.Keepers...)
	s.restoreMustDistrustTheRoll(backup)
}
