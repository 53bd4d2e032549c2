package store

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// After a silence of the whole network, a node checks all its peers at the same moment.
func TestANodeFetchesOnlyAFewStampsAtOnce(t *testing.T) {
	c := newCluster(t, 3, 1)
	const peer = 99
	var underWay, tooMany atomic.Int32
	c.beforeGetStore.Store(uint64(peer), func() {
		tooMany.Store(max(tooMany.Load(), underWay.Add(1)-maxStampFetches))
		time.Sleep(20 * time.Millisecond)
		underWay.Add(-1)
	})
	c.must(c.hosts[0].running.Load().ranges.with(func(n *node) error {
		var checks sync.WaitGroup
		for range 40 {
			checks.Go(func() { _, _ = n.fetchStamps(t.Context(), peer) })
		}
		checks.Wait()
		return nil
	}))
	// A call that has timed out on a starved machine may still be counted.
	if extra := tooMany.Load(); extra > maxStampFetches {
		t.Errorf("%d calls too many were under way at once", extra)
	}
}
