package safety

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// passHorizon kills the keepers, and restarts the only member ten minutes later by its clock. Its
// next ID is then beyond the horizon.
func passHorizon(t *testing.T) (s *storage, keepers []*cluster.Node, backup string) {
	s = startKept(t, 1, false)
	backup = s.backUp()
	keepers = slices.Clone(s.Stores)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.Members[0].Host.SetWall(10 * time.Minute)
	s.must(s.Members[0].Start())
	s.findLeader()
	return s, keepers, backup
}

// The restore runs under slow clocks, and never hears of the new node.
//
//suite:steady The node logs one failure in 60, and that must not be a pause.
func TestARestoreStartsAboveTheIDOfANodeThatCameWhileTheKeepersWereAway(t *testing.T) {
	s, keepers, backup := passHorizon(t)
	joiner := s.addMachine()
	s.must(joiner.Start())
	labtest.Await(t, func() error {
		if s.logged(joiner, "storage node is up")+s.logged(joiner, "has no ID yet") == 0 {
			return fmt.Errorf("%s has not asked for an ID", joiner.Name)
		}
		return nil
	})
	all, err := s.pd.GetAllStores(t.Context(), &pdpb.GetAllStoresRequest{Header: s.header})
	s.must(err)
	given := all.Stores[len(all.Stores)-1].Id
	joiner.Kill()

	s.must(s.Members[0].Wipe())
	s.Members[0].Host.SetWall(0)
	for _, n := range keepers {
		s.must(n.Start())
	}
	s.restoreNaming(backup, "a")
	s.must(s.Members[0].Start())
	s.findLeader()
	next, err := s.pd.AllocID(labtest.Context(t), &pdpb.AllocIDRequest{Header: s.header})
	s.must(err)
	if next.Id <= given {
		t.Errorf("P1: a node has the ID %d, and the allocator goes on at %d", given, next.Id)
	}
}

// No new node gets an ID until the keepers have been given up, so that must need no live node.
func TestAllKeepersCanBeReplacedBeyondTheHorizon(t *testing.T) {
	s, keepers, _ := passHorizon(t)
	s.must(s.addMachine().Start())
	s.mustRun(s.recoverArgs(keepers, "--yes", "--accept-total-loss")...)
	s.write("x", "", "rebuilt")
}

// To the members this is a power cut. Their log would replace the keepers' roll, which is the only
// record of the revocation.
func TestKeepersRefuseMembersThatArePutBackBeforeARevocation(t *testing.T) {
	s := startKept(t, 3, true)
	for _, n := range s.Members {
		s.must(n.SaveDisk())
	}
	s.reboot(s.Members...)
	s.findLeader()
	s.mustRun("cert", "revoke", "--role", "gateway", "--name", "thief", "--yes")
	labtest.Await(t, func() error {
		if l := s.ledger(); !l.IsSettled || l.Latest.Exclusions.SettledIndex == 0 {
			return fmt.Errorf("the roll is %+v", l)
		}
		return nil
	})
	before := s.assumedTimestamp()
	for _, n := range s.Members {
		s.must(n.PutBackDisk())
	}
	s.reboot(s.Members...)
	s.findLeader()
	s.awaitSaying(`"log-outdated"`, "were put back")
	briefly, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if got, err := dialOnly(t, s.Cluster, s.Addrs()).Timestamp(briefly); err == nil {
		t.Errorf("the group gave the timestamp %d", got)
	}

	// A restore regains the revocation, even from a backup of the log that has lost it.
	backup := s.backUp()
	for _, n := range s.Members {
		s.must(n.Wipe())
	}
	s.restoreNaming(backup, "a,b,c")
	for _, n := range s.Members {
		s.must(n.Start())
	}
	s.findLeader()
	if after := s.assumedTimestamp(); after <= before {
		t.Errorf("the timestamp %d follows %d", after, before)
	}
	s.write("x", "before", "after")
	if s.ledger().Latest.Exclusions.Digest == "" {
		t.Error("the revocation is lost")
	}
}

func TestAChangeToAnOutdatedLogIsNotCalledRefused(t *testing.T) {
	s := startKept(t, 3, true)
	for _, n := range s.Members {
		s.must(n.SaveDisk())
	}
	s.reboot(s.Members...)
	s.findLeader()
	s.mustRun("cert", "revoke", "--role", "gateway", "--name", "thief", "--yes")
	for _, n := range s.Members {
		s.must(n.PutBackDisk())
	}
	s.reboot(s.Members...)
	s.findLeader()
	s.awaitSaying(`"log-outdated"`, "were put back")
	_, err := s.run("cert", "revoke", "--role", "gateway", "--name", "another", "--yes")
	exit, hasFailed := errors.AsType[*exec.ExitError](err)
	if !hasFailed || exit.ExitCode() != 3 {
		t.Errorf("a change that is committed, and cannot be saved, ends with %v", err)
	}
}
