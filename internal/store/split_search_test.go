package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/nodekit/uplink"
)

// The coordinator repeats a split until it is done, and the search for the middle of a full range
// takes seconds. Each search that ends asks for IDs, so those count the searches.
func TestARepeatedSplitDoesNotSearchTheRangeAgain(t *testing.T) {
	const (
		rows = 300_000
		// idsPerSplit is one for the new range, and one for each of its replicas.
		idsPerSplit = 4
	)
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	for _, h := range c.hosts {
		h.inspect(func(n *node) {
			batch := n.disk.DB.NewBatch()
			for row := range rows {
				_ = mvcc.Seed(batch, keycodec.Encode(fmt.Appendf(nil, "row/%08d", row)), nil)
			}
			n.disk.Fail(batch.Commit(pebble.NoSync))
		})
	}
	before := c.newID()
	order := c.stamp(c.routeTo(key), split())
	for range uplink.MaxSplitsPlanned {
		c.send(order)
	}
	c.insist(key, func(route) command { return *order }, func(route) bool {
		return len(c.routes()) > 1
	})
	c.awaitQuiescence()
	// A repeat may still come between the end of a search and the split.
	if searches := (c.newID() - before) / idsPerSplit; searches > uplink.MaxSplitsPlanned/2 {
		t.Errorf("the range was searched %d times for one split", searches)
	}
}
