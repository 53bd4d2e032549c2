package safety

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
)

func (s *storage) ledger() roll.Ledger {
	file, err := os.ReadFile(s.backUp())
	s.must(err)
	state, err := recovery.DecodeBackup(file)
	s.must(err)
	ledger, _ := roll.LedgerIn(state.Records)
	return ledger
}

// awaitKeepers waits until a roll with so many keepers is settled, and no change is under way.
func (s *storage) awaitKeepers(count int) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		ledger := s.ledger()
		r := ledger.Latest
		if !ledger.IsSettled || len(r.Keepers) != count || !slices.Equal(r.Keepers, r.Former) {
			return fmt.Errorf("the roll is %+v", ledger)
		}
		return nil
	})
}

func (s *storage) runRestore(backup string, flags ...string) (string, error) {
	member := s.Members[0]
	return labtest.Run(s.t, append([]string{
		"restore", backup, "--name", member.Name, "--data", member.DataDir(), "--yes",
		"--certs", s.Certs(trust.Admin),
	}, flags...)...)
}

// restoreMustAskFor requires that a restore which names only the member is refused until it names
// these. Nodes that are starting may be asked for at first.
func (s *storage) restoreMustAskFor(backup, names string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		out, err := s.runRestore(backup, "--switched-off", s.Members[0].Name)
		if err == nil {
			s.t.Fatalf("the restore did not ask whether %s are switched off: %s", names, out)
		}
		if flag := cluster.SwitchedOffFlag(err.Error()); flag == nil || flag[1] != names {
			return err
		}
		return nil
	})
}

func (s *storage) restoreNaming(backup, names string, flags ...string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		told := slices.Concat(flags, cluster.OffByNow(), []string{"--switched-off", names})
		_, err := s.runRestore(backup, append(told, cluster.LostForGood("a"))...)
		return err
	})
}

// restoreMustAskForDisks requires that a restore is refused while these nodes, which are half of
// the keepers or more, are only switched off.
func (s *storage) restoreMustAskForDisks(backup, ids string, flags ...string) {
	s.t.Helper()
	awaitRefused(s.t, "add --disk-lost "+ids+"\n", func() error {
		told := slices.Concat(flags, cluster.OffByNow(), []string{"--switched-off", "a," + ids})
		_, err := s.runRestore(backup, append(told, cluster.LostForGood("a"))...)
		return err
	})
}

// rebuildAfterBackup rebuilds the one range on node 3, while the other two are only cut off. It
// then loses the member, stops node 3, and heals the network.
func rebuildAfterBackup(t *testing.T) (s *storage, backup string) {
	s = startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	s.awaitKeepers(3)
	backup = s.backUp()
	lost := s.Stores[:2]
	cluster.Partition(lost, slices.Concat(s.Members, s.Stores[2:]))
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("x", "old", "rebuilt")
	s.Stores[2].Kill()
	s.must(s.Members[0].Wipe())
	s.Heal()
	return s, backup
}

func TestARestoreWaitsForTheOnlyKeeperThatKnowsOfARebuild(t *testing.T) {
	labtest.Heavy(t)
	s, backup := rebuildAfterBackup(t)
	s.restoreMustAskFor(backup, "a,3")
	s.must(s.Stores[2].Start())
	s.restoreNaming(backup, "a")
	s.must(s.Members[0].Start())
	s.findLeader()
	s.mustHold("x", "rebuilt")
	s.write("x", "rebuilt", "restored")
	s.watchFor(5*time.Second, "x", "restored")
}

// The operator's word was false. The rebuilt range is lost, but it must not become a second group.
func TestASurvivorWhoseDiskWasCalledLostServesNothingIfItReturns(t *testing.T) {
	labtest.Heavy(t)
	s, backup := rebuildAfterBackup(t)
	s.restoreNaming(backup, "a", "--disk-lost", "3")
	s.must(s.Members[0].Start())
	s.findLeader()
	s.write("x", "old", "restored")
	s.must(s.Stores[2].Start())
	s.awaitLog(s.Stores[2], "that was forgotten when it was named in --disk-lost", 1)
	s.watchFor(5*time.Second, "x", "restored")
}

func TestANodeThatWasNamedAsSwitchedOffMayReturnIfThereWasNoRebuild(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitKeepers(3)
	backup := s.backUp()
	s.must(s.Members[0].Wipe())
	s.Stores[2].Kill()
	for names, saying := range map[string]string{
		"a,2,3": "node 2 answers", "a,4": "neither", "b,3": "neither", "3": "--switched-off 3,a",
	} {
		labtest.Await(t, func() error {
			_, err := s.runRestore(backup, "--switched-off", names)
			if err == nil {
				t.Fatalf("a restore went ahead with --switched-off %s", names)
			}
			if !strings.Contains(err.Error(), saying) {
				return err
			}
			return nil
		})
	}
	s.restoreNaming(backup, "a,3")
	s.must(s.Members[0].Start())
	s.findLeader()
	s.must(s.Stores[2].Start())
	s.write("x", "old", "restored")
	s.awaitKeepers(3)
	s.Stores[0].Kill()
	s.write("x", "restored", "on nodes 2 and 3")
}

// askConstantly keeps requests for timestamps in every member's polls until the test ends.
func (s *storage) askConstantly() {
	gateway, err := client.Dial(labtest.Context(s.t), s.Addrs())
	s.must(err)
	s.t.Cleanup(func() { gateway.Close() })
	go func() {
		for ; s.t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
			_, _ = gateway.Timestamp(ctx) // The test looks at its own timestamps.
			cancel()
		}
	}()
}

func TestTimestampsOutlastTheStorageNodesUntilAMemberFailsToo(t *testing.T) {
	s := startKept(t, 3, false)
	s.askConstantly()
	for _, n := range s.Stores {
		n.Kill()
	}
	s.awaitSaying(`"in-reserve"`)
	inReserve := s.assumedTimestamp()
	cluster.Except(s.Members, labtest.Leader(t, s.Cluster))[0].Kill()
	s.awaitSaying(`"horizon-reached"`)
	// The operator must still be able to look, and to give nodes up.
	s.mustRun("node", "list")
	s.must(s.Stores[0].Start(), s.Stores[1].Start())
	s.write("x", "before", "after")
	if after := s.assumedTimestamp(); after <= inReserve {
		t.Errorf("the timestamp %d follows %d", after, inReserve)
	}
}

//suite:steady It needs two renewals within one term.
func TestALeaderThatReachesNoKeeperRenewsTheRollThroughTheOtherMembers(t *testing.T) {
	s := startKept(t, 3, true)
	leader := labtest.Leader(t, s.Cluster)
	s.mustRun("member", "prefer", leader.Name)
	cluster.Partition([]*cluster.Node{leader}, s.Stores)
	// Only renewals within one term of that member count, since any other reaches the keepers.
	var term uint64
	var first roll.Roll
	labtest.Await(t, func() error {
		l := s.ledger()
		status := labtest.Status(t, s.Cluster, leader)
		if status.Leader != leader.Name {
			return fmt.Errorf("%q leads", status.Leader)
		}
		if status.Term != term {
			term = status.Term
			first = s.ledger().Latest
		}
		if !l.IsSettled || l.Latest.Version.Serial < first.Version.Serial+2 {
			return fmt.Errorf("the roll is %+v", l)
		}
		return nil
	})
}
