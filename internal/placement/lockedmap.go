package placement

import (
	"sync"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesyncer"
	"github.com/ledgerline/meridian/internal/port"
)

// lockedMap is a member's one range map, with the lock that guards it. It lasts as long as the
// process, so a follower that becomes the leader already has the routes.
//
// "The map lock" in this package's comments is this lock. It also guards the state that must change
// in step with the map: the planner, the leader's table of nodes and its pending claims, and route
// sync's record of how new the map is.
type lockedMap struct {
	mu     sync.Mutex
	ranges *rangemap.Map
	// onRouteChange is called, with mu held, after a call of with has changed any route.
	onRouteChange func()
}

// newSyncedMap returns an empty range map, and the syncer that replicates its routes to the other
// members and to a file in dir. The syncer borrows the map and the lock.
func newSyncedMap(m Member, dialer port.Dialer, dir string) (*lockedMap, *routesyncer.Syncer) {
	locked := &lockedMap{ranges: rangemap.New()}
	syncer := routesyncer.New(locked.ranges, &locked.mu, dialer, dir, m.Group)
	locked.onRouteChange = syncer.RoutesChanged
	return locked, syncer
}

// with calls use with the map locked. Route lookups and reports wait meanwhile, so use must not
// block, and must return within a few milliseconds.
func (m *lockedMap) with(use func(*rangemap.Map)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.ranges.Stamp()
	use(m.ranges)
	if m.ranges.Stamp() != before {
		m.onRouteChange()
	}
}
