package store

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// rebuildBesideLivePair has node 1 rebuild the only range, while nodes 2 and 3 still run as a
// majority of it. It returns the old route. Only moments pass on the clocks of the two, exactly as
// if they had been suspended together with their clocks for as long as any operator might wait.
//
// prepare runs just before the two are given up.
func rebuildBesideLivePair(t *testing.T, prepare func(*cluster)) (*cluster, route) {
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.lead(key, 2)
	c.write(key, "", "old")
	c.awaitQuiescence()
	old := c.routeTo(key)
	prepare(c)
	c.giveUp(2)
	c.giveUp(3)
	s := &survivor{host: c.hostOf(1), ballot: pdext.Ballot{Cluster: testCluster, Node: 1}}
	s.ballot.Number = c.newID()
	c.must(s.rebuildEach(s.ballot, s.sealAll().Replicas))
	c.await("the new range reports", func() bool { return c.routeTo(key).leader == 1 })
	c.write(key, "old", "new")
	return c, old
}

// The coordinator confirms node 2 while node 1 is away, and then falls silent. That word, and the
// last one of node 1, are both from before the rebuild, and must not count for later requests.
func losesCoordinator(c *cluster) {
	c.hostOf(1).side.Store(1)
	c.expect(testKey(0), "old")
	c.unanswered.Store(uint64(2), true)
	c.unanswered.Store(uint64(3), true)
}

func keepsCoordinator(*cluster) {}

func (c *cluster) mustNotRead(old route) {
	for _, node := range []uint64{2, 3} {
		if value, err := c.readAt(old, node, testKey(0)); err == nil {
			c.t.Errorf("node %d of the old group read %q after the new range had served",
				node, value)
		}
	}
}

func (c *cluster) mustNotWrite(old route) {
	for _, node := range []uint64{2, 3} {
		old.leader = node
		if _, err := c.swap(old, testKey(0), "old", "rival"); err == nil {
			c.t.Errorf("node %d of the old group took a write after the new range had served", node)
		}
	}
}

func TestGivenUpPairWithoutTheCoordinatorServesNoRead(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, old := rebuildBesideLivePair(t, losesCoordinator)
	c.mustNotRead(old)
}

func TestGivenUpPairWithoutTheCoordinatorAcknowledgesNoWrite(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, old := rebuildBesideLivePair(t, losesCoordinator)
	c.mustNotWrite(old)
}

// No link is cut here, so only the survivor's ban keeps it from answering the pair.
func TestGivenUpPairThatReachesEveryoneAnswersNothing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, old := rebuildBesideLivePair(t, keepsCoordinator)
	c.mustNotRead(old)
	c.mustNotWrite(old)
}

func TestWholeRangeServesWithoutTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	for _, h := range c.hosts {
		c.await("the node's first heartbeat is accepted", func() (holds bool) {
			h.inspect(func(n *node) { holds = n.bans.HoldsLease() })
			return holds
		})
	}
	for node := range uint64(3) {
		c.cutOff.Store(node+1, true)
		c.unanswered.Store(node+1, true)
	}
	c.write(testKey(0), "", "a")
	c.expect(testKey(0), "a")
}

func TestRangeWithADeadNodeServesWithoutPD(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newClusterUnder(t, leadership.Fence{}, 3, 1)
	c.lead(testKey(0), 1)
	c.hostOf(3).stop()
	c.cutOff.Store(uint64(1), true)
	c.unanswered.Store(uint64(1), true)
	c.unanswered.Store(uint64(2), true)
	c.write(testKey(0), "", "a")
	c.expect(testKey(0), "a")
}

// The leader can pass the ban check in neither way, but its remaining follower can.
func TestCutOffLeaderHandsOverARangeWithADeadNodeEarly(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	c.hostOf(3).stop()
	c.cutOff.Store(uint64(1), true)
	c.unanswered.Store(uint64(1), true)
	c.await("node 2 leads", func() bool { return c.routeTo(testKey(0)).leader == 2 })
	c.hostOf(1).inspect(func(n *node) {
		if n.connectivity.warned {
			t.Error("the range moved only when the node gave up all that it leads")
		}
	})
	c.write(testKey(0), "", "a")
}

// The coordinator lists a removed node for ever, and one stolen certificate can register thousands.
// If those lengthened the pause between calls, each read here would take a second.
func TestRemovedNodesDoNotSlowARangeWithADeadNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const (
		removed = 19_997
		reads   = 30
	)
	c := newCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	c.write(testKey(0), "", "a")
	unlock := c.locked()
	for i := range uint64(removed) {
		id := 1<<32 + i
		c.nodes[id] = &metapb.Store{Id: id, State: metapb.StoreState_Tombstone}
	}
	unlock()
	var leader *leaderConn
	c.hostOf(1).inspect(func(n *node) { leader = n.coordinator.leader() })
	_, err := leader.listNodes(t.Context())
	c.must(err)
	c.hostOf(3).stop()

	began := time.Now()
	for range reads {
		c.expect(testKey(0), "a")
	}
	if took := time.Since(began); took > reads*time.Second/2 {
		t.Errorf("%d reads took %v", reads, took)
	}
}
