package store

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/nodekit/coord"
)

// The refusal comes before the write is proposed, so that its outcome is not left unknown.
func TestARangeStopsWhileItHasNeitherOutsidersNorTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 4, 1)
	c.lead(testKey(0), 1)
	outsider := c.hosts[3]
	r := c.routeTo(testKey(0))
	outsider.side.Store(1)
	for _, p := range r.Region.Peers {
		c.await("the outsider is silent", func() (is bool) {
			c.hostOf(p.StoreId).inspect(func(n *node) { is = n.bans.LacksPeers(r.Region, true) })
			return is
		})
	}
	c.write(testKey(0), "", "a")
	c.loseCoordinator(1, 2, 3)
	c.mustServeNoRead(testKey(0), "no outsider had answered")
	if _, err := c.swap(r, testKey(0), "a", "refused"); err == nil {
		t.Error("a write was acknowledged although no outsider had answered")
	}
	outsider.side.Store(0)
	c.expect(testKey(0), "a")
}

// The leader can pass the ban check in neither way, but its remaining follower can.
func TestCutOffLeaderHandsOverARangeWithADeadNodeEarly(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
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
	c := newFirstLevelCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	c.write(testKey(0), "", "a")
	unlock := c.locked()
	for i := range uint64(removed) {
		id := 1<<32 + i
		c.nodes[id] = &metapb.Store{Id: id, State: metapb.StoreState_Tombstone}
	}
	unlock()
	var leader *coord.Leader
	c.hostOf(1).inspect(func(n *node) { leader = n.coordinator.Leader() })
	_, err := leader.ListNodes(t.Context())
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
