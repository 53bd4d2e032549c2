package store

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// Three nodes join that only the coordinator hears, as if they had advertised wrong addresses.
func TestNewNodesThatNoOtherReachesDoNotStopTheOldOnes(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	for _, h := range c.hosts {
		h.stop() // A node that runs reads the list of hosts.
	}
	for range 3 {
		c.addHost().side.Store(1)
	}
	for _, h := range c.hosts[:3] {
		h.start()
	}
	c.lead(key, 1)
	c.write(key, "", "a")
	for _, h := range c.hosts[3:] {
		h.start()
	}
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
		if _, err := c.readAt(c.routeTo(key), 1, key); err != nil && seeded.Simulated() {
			t.Fatalf("the new nodes have stopped the old ones: %v", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	for _, h := range c.hosts[3:] {
		h.side.Store(0)
	}
	c.await("the new nodes become notaries", func() (has bool) {
		c.hostOf(1).inspect(func(n *node) { has = len(n.notaries.Assignment().Seats.Nodes()) == 5 })
		return has
	})
	c.write(key, "a", "b")
}
