package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// As behind a firewall, nothing reaches the leader's node, while all that it sends goes out.
func TestAQuiescedRangeReplacesALeaderThatHearsNothing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	c.write(key, "", "a")
	c.awaitQuiescence()
	c.hostOf(1).deafTo.Store(-1)
	c.await("another node leads", func() bool { return c.routeTo(key).leader != 1 })
	c.write(key, "a", "b")
}
