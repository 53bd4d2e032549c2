package keepers

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
)

// initArgs founds the running cluster's ID again, above a floor that is 10 minutes ahead.
func (s *scene) initArgs() []string {
	id := labtest.Status(s.t, s.Cluster, labtest.Leader(s.t, s.Cluster)).Cluster
	floor := time.Now().Add(10 * time.Minute).UTC().Format(time.RFC3339)
	return []string{"init", "--cluster-id", fmt.Sprint(id), "--timestamps-above", floor}
}

// beginAgain empties every directory, as after a rehearsal, and founds a cluster with keepers.
func (s *scene) beginAgain(init []string) {
	for _, n := range s.Keepers {
		s.must(n.Wipe())
	}
	s.loseMembers()
	s.revive(s.Members...)
	s.operate(init...)
	s.revive(s.Keepers...)
	s.awaitHolders(s.Keepers...)
}

// One keeper is left, and it has been restarted, so it has only its disk to go by.
func TestInitRefusesTheIDOfAClusterWhoseKeeperCalls(t *testing.T) {
	s := start(t, cluster.Config{})
	init := s.initArgs()
	for _, n := range s.Keepers {
		n.Kill()
	}
	s.loseMembers()
	s.revive(s.Keepers[0])
	labtest.Await(t, func() error {
		return s.GetWithin(t.Context(), s.Keepers[0], pdext.RecoveryInfoPath, new(any))
	})
	s.revive(s.Members...)
	if printed, err := s.run(init...); !strings.Contains(fmt.Sprint(err), "`meridian restore`") {
		t.Fatalf("the second init says %q (%v)", printed, err)
	}
	s.Keepers[0].Kill()
	s.operate(init...)
}

func TestRestoreRefusesTheBackupOfAnotherFounding(t *testing.T) {
	s := start(t, cluster.Config{})
	init := s.initArgs()
	drawn := s.backUp()
	s.beginAgain(init)
	given := s.backUp()
	s.beginAgain(init)
	own := s.backUp()
	s.loseMembers()
	for _, backup := range []string{drawn, given} {
		printed, err := labtest.Run(t, s.restoreArgs(backup)...)
		if !strings.Contains(fmt.Sprint(err), "is of another founding") {
			t.Fatalf("with a rehearsal's backup, restore says %q (%v)", printed, err)
		}
	}
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, s.restoreArgs(own)...)
		return err
	})
	s.revive(s.Members...)
	s.timestamp()
}

// Nothing that knows of the first cluster runs, so this is just what a rehearsal looks like.
func TestASecondInitWhileAllNodesAreOffKeepsTheOrder(t *testing.T) {
	knownbug.Expect(t, "second-init-sends-time-back", "came after")
	s := start(t, cluster.Config{})
	init := s.initArgs()
	s.beginAgain(init)
	time.Sleep(20 * time.Second)
	s.timestamp()
	for _, n := range s.Keepers {
		n.Kill()
	}
	s.loseMembers()
	s.revive(s.Members...)
	s.operate(init...)
	s.timestamp()
}
