package safety

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/layout"
)

// In these tests the coordinator has no record of some nodes, or none of an earlier rebuild.

// moveToNewNodes moves the replicas of a key's range from these nodes to as many new ones.
func (s *storage) moveToNewNodes(key string, from ...uint64) (newer []*cluster.Node) {
	for _, id := range from {
		n := s.addMachine()
		n.SetFlag("--labels", fmt.Sprint("rack=r", len(s.Stores)))
		s.must(n.Start())
		to := s.nodeID(n)
		newer = append(newer, n)
		labtest.Await(s.t, func() error {
			r, err := s.route(key)
			if err != nil {
				return err
			}
			isLeft := func(p *metapb.Peer) bool { return p.StoreId == id }
			if len(r.region.Peers) == 3 && !slices.ContainsFunc(r.region.Peers, isLeft) {
				return nil
			}
			_, err = s.run("range", "move", fmt.Sprint(r.region.Id),
				"--from", fmt.Sprint(id), "--to", fmt.Sprint(to))
			return fmt.Errorf("the range is still %v: %v", r.region, err)
		})
	}
	return newer
}

// routesTo returns a route to each of these nodes, which hold replicas of the key's range.
func (s *storage) routesTo(key string, nodes []*cluster.Node) (routes []rawRoute) {
	_, r, _ := s.leaderOf(key)
	for _, n := range nodes {
		id := s.nodeID(n)
		to := *r.context
		for _, p := range r.region.Peers {
			if p.StoreId == id {
				to.Peer = p
			}
		}
		routes = append(routes, rawRoute{addr: n.Addr, context: &to})
	}
	return routes
}

func (s *storage) mustNotTakeFirstWrite(routes []rawRoute, key string, lasting time.Duration) {
	s.t.Helper()
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, r := range routes {
			if found, err := s.swapAt(r, key, "", "rival"); err == nil && found != "rebuilt" {
				s.t.Fatalf("two groups have each acknowledged a first write of %q", key)
			}
		}
	}
}

// awaitRefusalOf waits until these nodes have stopped by themselves, and offers them a write
// meanwhile.
func (s *storage) awaitRefusalOf(nodes []*cluster.Node, routes []rawRoute, key string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		s.mustNotTakeFirstWrite(routes, key, time.Second)
		for _, n := range nodes {
			if s.logged(n, "was removed from the cluster") == 0 {
				return fmt.Errorf("%s has not been refused", n.Name)
			}
		}
		return nil
	})
}

// Node 3 is a true survivor, so no clock is assumed. It must ban the range's leader, although that
// has no record.
func TestASurvivorBansASuspendedLeaderThatARestoreForgot(t *testing.T) {
	labtest.AtFirstLevel(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	backup := s.backUp()
	newer := s.addMachine()
	newer.SetFlag("--labels", "rack=r4")
	s.must(newer.Start())
	s.mustRun("rule", "set", "default", "--replicas", "4", "--yes")
	s.mustRun("resume")
	region := s.awaitRanges(4)[0]
	s.mustRun("pause")
	s.mustRun("range", "transfer", fmt.Sprint(region.Id), "--to", fmt.Sprint(s.nodeID(newer)))
	s.write("x", "old", "new")
	s.awaitQuiescence()
	suspended := cluster.Except(s.Stores, s.Stores[2])
	routes := s.routesTo("x", suspended)
	for _, n := range suspended {
		n.Freeze()
		n.Host.StopClocks()
	}
	cluster.Partition(suspended, s.Members)
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.mustRefuse("has not registered", s.recoverArgs(s.Stores[:2], "--yes")...)
	s.mustRecoverAll()
	s.mustHold("x", "new")
	s.write("z", "", "rebuilt")
	for _, n := range suspended {
		n.Host.StartClocks()
		n.Thaw()
	}
	s.mustNotTakeFirstWrite(routes, "z", 30*time.Second)
}

// Two of the range's three nodes are newer than the backup, and lost.
func TestARangeWhoseLostPairWasForgottenIsRebuilt(t *testing.T) {
	labtest.AtFirstLevel(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "old")
	backup := s.backUp()
	pair := s.moveToNewNodes("x", 1, 2)
	s.awaitQuiescence()
	ids := []string{fmt.Sprint(s.nodeID(pair[0])), fmt.Sprint(s.nodeID(pair[1]))}
	pair[0].Kill()
	pair[1].Kill()
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.mustRecoverAll(ids[0], ids[1])
	s.mustHold("x", "old")
}

// A node of a layout holds keys before it has ever had an incarnation. The late nodes share no
// range with the others, so only their layout shows that.
func TestFoundersThatStartAfterARebuildDoNotBringTheOldRange(t *testing.T) {
	t.Parallel()
	config := cluster.Config{Members: 1, Stores: 6, Racks: 3, Ranges: 2}
	config.Flags = map[cluster.Role][]string{cluster.Store: {"--range-bytes", "1000000"}}
	s := &storage{Cluster: labtest.New(t, config), t: t}
	s.must(s.Members[0].Start(), s.Init(labtest.Context(t)))
	s.findLeader()
	s.mustRun("pause")
	var region *metapb.Region
	for laid := range (layout.Layout{Nodes: 6, Racks: 3, Ranges: 2, RangeBytes: 3}).Share() {
		region = laid.Region
	}
	key := string(region.StartKey) + "a"
	var late []*cluster.Node
	var routes []rawRoute
	for _, p := range region.Peers {
		to := &kvrpcpb.Context{RegionId: region.Id, RegionEpoch: region.RegionEpoch, Peer: p}
		late = append(late, s.Stores[p.StoreId-1])
		routes = append(routes, rawRoute{addr: s.Stores[p.StoreId-1].Addr, context: to})
	}
	for _, n := range cluster.Except(s.Stores, late...) {
		s.must(n.Start())
		s.awaitLog(n, "storage node is up", 1)
	}
	time.Sleep(5 * time.Second) // Until the first reports, a placeholder routes every key.
	s.mustRecoverAll()
	s.write(key, "", "rebuilt")
	for _, n := range late {
		s.must(n.Start())
	}
	labtest.Await(t, func() error {
		for _, n := range late {
			if s.logged(n, "storage node is up")+s.logged(n, "was removed from the cluster") == 0 {
				return fmt.Errorf("%s has neither joined nor been refused", n.Name)
			}
		}
		return nil
	})
	s.mustNotTakeFirstWrite(routes, key, 45*time.Second)
}

// The two forgotten nodes run, and serve the range of "x" together with node 3. They only do not
// reach the restored member. The operator rebuilds other keys.
func TestARebuildOfOtherKeysDoesNotGiveUpLiveNodesThatWereForgotten(t *testing.T) {
	labtest.AtFirstLevel(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("a", "", "old")
	s.write("x", "", "old")
	s.mustRun("range", "split", "--key", "m")
	backup := s.backUp()
	pair := s.moveToNewNodes("x", 1, 2)
	s.awaitQuiescence()
	cluster.Partition(pair, s.Members)
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.write("a", "old", "restored")
	s.awaitQuiescence() // A rebuild may lose a write that has yet to reach the survivor.
	lost := s.Stores[:2]
	for _, n := range lost {
		n.Kill()
	}
	s.mustRefuse("has not registered", s.recoverArgs(lost, "--yes", "--accept-total-loss")...)
	s.mustRefuse("it is not lost", "range", "recover", "--dry-run")
	s.Heal()
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("a", "restored", "new")
	s.write("x", "old", "new")
}

// The only node that has banned the pair is down while the operator restores an older backup.
func TestASurvivorThatMissedARestoreHasTheLostNodesShutOut(t *testing.T) {
	labtest.AtFirstLevel(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true, TLS: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	backup := s.backUp()
	lost := s.Stores[:2]
	routes := s.routesTo("x", lost)
	cluster.Partition(lost, slices.Concat(s.Members, s.Stores[2:]))
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("z", "", "rebuilt")
	s.Stores[2].Kill()
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.must(s.Stores[2].Start())
	s.awaitSaying("which is shut out", "all 2 such nodes")
	s.Heal()
	s.mustNotTakeFirstWrite(routes, "z", 30*time.Second)
	for _, n := range lost {
		s.awaitLog(n, "says that", 1)
	}
	s.mustHold("z", "rebuilt")
}

// The range has moved to nodes that are newer than the backup, and are switched off during the
// restore and the rebuild. No node that is left names them.
func TestNodesThatARestoreForgotDoNotComeBackWithTheOldRange(t *testing.T) {
	labtest.AtFirstLevel(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	backup := s.backUp()
	newer := s.moveToNewNodes("x", 1, 2, 3)
	s.awaitQuiescence()
	routes := s.routesTo("x", newer)
	for _, n := range newer {
		n.Kill()
	}
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.mustRecoverAll()
	s.write("z", "", "rebuilt")
	for _, n := range newer {
		s.must(n.Start())
	}
	s.awaitRefusalOf(newer, routes, "z")
}

// The operator undoes a mistaken rebuild. The survivor's disk is wiped, so no rebuilt range is
// left, and the backup is restored. The pair serves again and has the only copies. Node 4 never had
// a replica, and was down during the restore.
func TestAnOldBanDoesNotStopNodesThatHaveServedSince(t *testing.T) {
	labtest.AtFirstLevel(t)
	s := startWithASpare(t)
	backup := s.backUp()
	pair := s.Stores[:2]
	bystander := s.Stores[3]
	cluster.Partition(pair, slices.Concat(s.Members, s.Stores[2:]))
	s.mustRun(s.recoverArgs(pair, "--yes")...)
	for _, n := range s.Stores {
		n.Kill()
	}
	s.must(s.Stores[2].Wipe())
	s.restore(backup)
	s.Heal()
	s.must(s.Members[0].Start())
	s.findLeader()
	s.must(pair[0].Start(), pair[1].Start())
	s.mustRun("node", "remove", "3", "--yes")
	s.write("x", "old", "later")
	s.must(bystander.Start())
	s.awaitSaying("two groups may serve its keys")
	s.write("x", "later", "still")
}

// awaitSaying waits until `meridian status --json` has all of these phrases.
func (s *storage) awaitSaying(phrases ...string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		status, _ := s.run("status", "--json")
		for _, phrase := range phrases {
			if !strings.Contains(status, phrase) {
				return fmt.Errorf("status does not say %q: %s", phrase, status)
			}
		}
		return nil
	})
}

// The lost pair is newer than the backup, so it has no records when the leader hears the ban.
func TestLostNodesThatARestoreForgotAreShutOutWhenTheyRegister(t *testing.T) {
	labtest.AtFirstLevel(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	backup := s.backUp()
	others := slices.Clone(s.Stores)
	lost := s.moveToNewNodes("x", 1, 2)
	s.awaitQuiescence()
	routes := s.routesTo("x", lost)
	ids := []string{fmt.Sprint(s.nodeID(lost[0])), fmt.Sprint(s.nodeID(lost[1]))}
	cluster.Partition(lost, slices.Concat(s.Members, others))
	s.mustRun("range", "recover", "--yes", ids[0], ids[1])
	s.write("z", "", "rebuilt")
	for _, n := range others {
		n.Kill()
	}
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.must(others[2].Start())
	s.write("z", "rebuilt", "rebuilt") // The survivor has been heard.
	s.Heal()
	s.mustNotTakeFirstWrite(routes, "z", 30*time.Second)
	s.awaitSaying("which is shut out", "all 2 such nodes")
}
