package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// The refusal comes before the write is proposed, so that its outcome is not left unknown.
func TestARangeStopsWhileItHasNeitherOutsidersNorTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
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
