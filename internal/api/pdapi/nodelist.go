package pdapi

import (
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/nodelist"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement"
)

// listMaxAge bounds how old the times of last heartbeat in a list are. All else in it is current.
const listMaxAge = 500 * time.Millisecond

// cachedList has the list of nodes that was last built, by one leader after so many changes.
type cachedList struct {
	mu      sync.Mutex
	list    *nodelist.List
	fence   leadership.Fence
	changes uint64
	builtAt time.Time
}

// of makes no quorum check.
func (c *cachedList) of(l *placement.Leader) (*nodelist.List, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	changes := l.NodeChanges()
	if c.fence == l.Fence() && c.changes == changes && time.Since(c.builtAt) < listMaxAge {
		return c.list, nil
	}
	nodes, err := l.UnconfirmedNodes()
	if err != nil {
		return nil, err
	}
	// Callers take whatever is listed for a store, and may send it requests.
	nodes = slices.DeleteFunc(nodes, func(n placement.Node) bool { return n.Keeper })
	stores := make([]*metapb.Store, len(nodes))
	for i, node := range nodes {
		stores[i] = storeOf(node)
	}
	c.list = nodelist.Next(c.list, stores)
	c.fence = l.Fence()
	c.changes = changes
	c.builtAt = time.Now()
	return c.list, nil
}
