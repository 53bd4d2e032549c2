package safety

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// writesAlong says whether any replica of a route that a gateway has cached takes a write.
func (s *storage) writesAlong(cached rawRoute) bool {
	for _, p := range cached.region.Peers {
		to := *cached.context
		to.Peer = p
		r := rawRoute{addr: s.Stores[p.StoreId-1].Addr, context: &to}
		if _, err := s.swapAt(r, "y", "", ""); err == nil {
			return true
		}
	}
	return false
}

func (s *storage) mustNotWriteAlong(cached rawRoute, lasting time.Duration) {
	s.t.Helper()
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if s.writesAlong(cached) {
			s.t.Fatal("the old range took a write after the new one had")
		}
	}
}

func (s *storage) backUp() (file string) {
	file = filepath.Join(s.t.TempDir(), "backup")
	s.mustRun("backup", file)
	return file
}

// restore puts a backup in place of the only member's disk, and leaves that member stopped.
func (s *storage) restore(backup string, flags ...string) {
	member := s.Members[0]
	s.must(member.Wipe())
	labtest.Await(s.t, func() error {
		_, err := labtest.RunNaming(s.t, append([]string{"restore", backup, "--name", member.Name,
			"--data", member.DataDir(), "--yes", "--certs", s.Certs(trust.Admin)}, flags...)...)
		return err
	})
}

// ignoring is the flag with which a recovery does without half of the keepers or more, although
// they will return with their disks.
func ignoring(nodes []*cluster.Node) string {
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	return "--ignore-store=" + strings.Join(addrs, ",")
}

// startWithASpare starts a range on nodes 1 to 3, and a fourth node that has no replica.
func startWithASpare(t *testing.T) *storage {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	spare := s.addMachine()
	spare.SetFlag("--labels", "rack=r4")
	s.must(spare.Start())
	s.nodeID(spare)
	s.write("x", "", "old")
	s.awaitQuiescence()
	return s
}

// recoverUnlessTotal rebuilds without --accept-total-loss. It is false if the command asks for it.
func (s *storage) recoverUnlessTotal(lost []*cluster.Node) (rebuilt bool) {
	s.t.Helper()
	args := []string{"range", "recover", "--yes"}
	for _, n := range lost {
		args = append(args, fmt.Sprint(s.nodeID(n)))
	}
	labtest.Await(s.t, func() error {
		_, err := s.run(args...)
		rebuilt = err == nil
		if err != nil && strings.Contains(err.Error(), "--accept-total-loss") {
			return nil
		}
		return err
	})
	return rebuilt
}

// The range has left node 3 while that was down. Its three replicas are then cut off together, and
// so keep their lease, and the coordinator is restored, with no route that would show this.
func TestAReplicaThatWasLeftBehindDoesNotBecomeASecondGroup(t *testing.T) {
	s := startWithASpare(t)
	left := s.Stores[2]
	group := cluster.Except(s.Stores, left)
	left.Kill()
	var cached rawRoute
	labtest.Await(t, func() (err error) {
		cached, err = s.route("x")
		if err != nil {
			return err
		}
		peers := cached.region.Peers
		if len(peers) == 3 && peers[2].StoreId > 3 {
			return nil
		}
		_, err = s.run("range", "move", fmt.Sprint(cached.region.Id),
			"--from", "3", "--to", fmt.Sprint(s.nodeID(s.Stores[3])))
		return fmt.Errorf("the range is still %v: %v", cached.region, err)
	})
	s.write("x", "old", "new")
	cached, _ = s.route("x")
	backup := s.backUp()
	cluster.Partition(group, append([]*cluster.Node{left}, s.Members...))
	s.restore(backup)
	s.must(s.Members[0].Start(), left.Start())
	s.findLeader()

	if !s.recoverUnlessTotal(group) {
		return
	}
	s.write("z", "", "rebuilt")
	if found, err := s.swapAt(cached, "z", "", "rival"); err == nil && found == "" {
		t.Fatal("two groups have each acknowledged the first write of a key")
	}
}

// The last command that the range gets removes node 3, and its report of that is lost.
func TestARouteThatMissedARemovalDoesNotMakeASecondGroup(t *testing.T) {
	s := startWithASpare(t)
	s.mustRun("rule", "set", "default", "--replicas", "4", "--yes")
	s.mustRun("resume")
	s.awaitRanges(4)
	s.mustRun("pause")
	left := s.Stores[2]
	group := cluster.Except(s.Stores, left)
	left.Kill()
	time.Sleep(16 * time.Second)
	s.write("x", "old", "new")
	s.mustRun("rule", "set", "default", "--replicas", "3", "--yes")
	_, cached, _ := s.leaderOf("x")
	cluster.Cut(group, s.Members)
	s.mustRun("resume")
	time.Sleep(3 * time.Second)
	cluster.Partition(group, append([]*cluster.Node{left}, s.Members...))
	s.must(left.Start())

	if !s.recoverUnlessTotal(group) {
		return
	}
	s.write("z", "", "rebuilt")
	if found, err := s.swapAt(cached, "z", "", "rival"); err == nil && found == "" {
		t.Fatal("two groups have each acknowledged the first write of a key")
	}
}

// The backup does not know that two nodes were given up. They were only cut off, and still run.
func TestARestoreDoesNotBringBackTheNodesThatARebuildGaveUp(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "before")
	s.awaitQuiescence()
	backup := s.backUp()
	leader, cached, peers := s.leaderOf("x")
	lost := []*cluster.Node{leader, peers[0]}
	cluster.Partition(lost, slices.Concat(s.Members, peers[1:]))
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("x", "before", "after")

	s.restore(backup)
	s.Heal()
	s.must(s.Members[0].Start())
	s.findLeader()
	s.watchFor(10*time.Second, "x", "after")
	s.mustNotWriteAlong(cached, 5*time.Second)
	s.mustHold("x", "after")
}

// Two nodes are suspended together with their clocks, so for them no time passes while their range
// is rebuilt. They wake where they reach only each other and the clients.
func TestASuspendedPairDoesNotServeBesideTheRebuiltRange(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "before")
	s.awaitQuiescence()
	leader, cached, peers := s.leaderOf("x")
	lost := []*cluster.Node{leader, peers[0]}
	for _, n := range lost {
		n.Freeze()
		n.Host.StopClocks()
	}
	cluster.Partition(lost, slices.Concat(s.Members, peers[1:]))
	if !s.recoverUnlessTotal(lost) {
		t.Fatal("the command did not take the survivor for current")
	}
	s.write("x", "before", "after")

	for _, n := range lost {
		n.Host.StartClocks()
		n.Thaw()
	}
	s.mustNotWriteAlong(cached, 5*time.Second)
	s.mustHold("x", "after")
}
