package store

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

func TestNodeCutOffFromTheCoordinatorHandsItsRangesOver(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 6)
	key := testKey(0)
	c.write(key, "", "a")
	cut := c.routeTo(key).leader
	c.cutOff.Store(cut, true)
	c.await("other nodes report every range", func() bool {
		return !slices.ContainsFunc(c.routes(), func(r route) bool { return r.leader == cut })
	})
	c.write(key, "a", "b")

	// With the third replica dead, the leader keeps showing that the range has a majority.
	leader := c.routeTo(key).leader
	dead := 1 + 2 + 3 - leader - cut
	c.hostOf(dead).stop()
	id := c.routeTo(key).Region.Id
	for range 3 {
		unlock := c.locked()
		stale := c.ranges[id]
		stale.term = 0
		c.ranges[id] = stale
		unlock()
		c.await("the range reports again", func() bool {
			r := c.routeTo(key)
			return r.term > 0 && len(r.down) > 0
		})
	}
}

func TestLeadersStayWhileNobodyReachesTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 6)
	for _, h := range c.hosts {
		c.cutOff.Store(h.id(), true)
	}
	awaitSilence := func(ticks tick) {
		for _, h := range c.hosts {
			c.await("the cut has lasted", func() (lasted bool) {
				time.Sleep(tickInterval)
				h.inspect(func(n *node) { lasted = n.now-n.connectivity.acceptedAt > ticks })
				return lasted
			})
		}
	}
	awaitSilence(cutOffTicks + 2*ticksPerSecond)
	for _, h := range c.hosts {
		h.inspect(func(n *node) {
			if n.connectivity.warned || len(n.connectivity.peersAt) > 0 {
				t.Errorf("node %d would hand its ranges to %v", n.id, n.connectivity.peersAt)
			}
		})
	}
}
