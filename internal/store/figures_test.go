package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// The coordinator needs the first figure to let a laid-out node in, and the second to judge holds.
func TestAHeartbeatTellsOfTheNodesTimestampsAndItsCollection(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	told := func(h *host) (said protocol.Node) {
		h.inspect(func(n *node) { said = n.stats().Node })
		return said
	}
	c.awaitQuiescence()
	if highest := told(c.hosts[0]).HighestTimestamp; highest != protocol.NoTimestamp {
		t.Errorf("a node without data tells of the timestamp %d", highest)
	}
	c.mustApply(&mvcc.Garbage{SafePoint: 30})
	for _, h := range c.hosts {
		c.await("each node tells how far it has collected", func() bool {
			return told(h).Collected == 30
		})
	}
}
