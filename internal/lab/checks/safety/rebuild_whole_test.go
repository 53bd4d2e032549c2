package safety

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// In these tests the old group is whole when its keys are rebuilt, so no survivor's ban stops it.

// cutOffWhole parts the three nodes of the only range from everything but the clients, and shows
// that they took writes along the cached route until then.
func (s *storage) cutOffWhole() (group []*cluster.Node, cached rawRoute) {
	group = slices.Clone(s.Stores[:3])
	_, cached, _ = s.leaderOf("x")
	s.mustWriteAlong(cached, "before the cut")
	cluster.Partition(group, slices.Concat(s.Members, s.Stores[3:]))
	return group, cached
}

// cutOffAll is cutOffWhole where no other storage node has run yet. The range then has no outsiders
// whose silence would stop it, and this shows that it still takes writes.
func (s *storage) cutOffAll() (group []*cluster.Node, cached rawRoute) {
	group, cached = s.cutOffWhole()
	s.mustWriteAlong(cached, "after the cut")
	return group, cached
}

// cutOffAndReplace is cutOffAll, after which a node starts that the three never knew.
func (s *storage) cutOffAndReplace() (group []*cluster.Node, cached rawRoute) {
	replacement := s.addMachine()
	replacement.SetFlag("--labels", "rack=r4")
	group, cached = s.cutOffAll()
	s.must(replacement.Start())
	s.nodeID(replacement)
	return group, cached
}

func (s *storage) mustWriteAlong(cached rawRoute, when string) {
	labtest.Await(s.t, func() error {
		if !s.writesAlong(cached) {
			return errors.New("the range takes no write " + when)
		}
		return nil
	})
}

func startWithoutASpare(t *testing.T) *storage {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	return s
}

// The operator takes the three nodes for dead, and replaces them by one that they never knew.
func TestAWholeRangeThatIsCutOffStopsBeforeItIsRebuilt(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	replacement := s.addMachine()
	lost, cached := s.cutOffAll()
	s.must(replacement.Start())
	s.nodeID(replacement)
	s.mustRun(s.recoverArgs(lost, "--yes", "--accept-total-loss")...)
	s.mustNotWriteAlong(cached, time.Second)
	s.write("x", "", "rebuilt")
}

// The leader and one follower are suspended with their clocks, and wake with their leases. The
// third node's clock has run.
func TestOneRunningClockStopsAWholeRange(t *testing.T) {
	s := startWithoutASpare(t)
	leader, _, peers := s.leaderOf("x")
	lost, cached := s.cutOffAndReplace()
	suspended := []*cluster.Node{leader, peers[0]}
	for _, n := range suspended {
		n.Freeze()
		n.Host.StopClocks()
	}
	s.mustRun(s.recoverArgs(lost, "--yes", "--accept-total-loss")...)
	s.write("x", "", "rebuilt")
	for _, n := range suspended {
		n.Host.StartClocks()
		n.Thaw()
	}
	s.mustNotWriteAlong(cached, 15*time.Second)
}

// The only survivor runs on a copy of a disk whose original is cut off with the two lost nodes. The
// command sees a replica that its route names, and so needs no flag.
func TestARangeWhoseSurvivorIsACopyStopsBeforeItIsRebuilt(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	clone := s.addMachine()
	group, cached := s.cutOffAll()
	s.startClone(clone, group[2])
	group[2].Thaw()
	if !s.recoverUnlessTotal(group[:2]) {
		t.Fatal("the command did not take the copy for current")
	}
	s.mustNotWriteAlong(cached, time.Second)
	s.write("x", "old", "rebuilt")
}
