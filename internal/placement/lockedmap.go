package placement

import (
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesyncer"
	"github.com/ledgerline/meridian/internal/port"
)

// lockedMap is a member's one range map, with the lock that guards it. It lasts as long as the
// process, so a follower that becomes the leader already has the routes.
//
// "The map lock" in this package's comments is this lock. It also guards the state that must change
// in step with the map: the planner, and the leader's table of nodes and its pending claims.
//
// Nothing on the way of a route to a client takes it, so no route waits for the planner or the
// dashboard, whose holds are the long ones. Route sync and the feed's editions read the map under
// syncMu. Lookups read it side by side, under routesMu. Whoever changes a route holds all three
// locks, and takes them in this order.
type lockedMap struct {
	mu       sync.Mutex
	syncMu   sync.Mutex
	routesMu sync.RWMutex
	ranges   *rangemap.Map
	// onRouteChange is called, with all locks held, after a call of with has changed any route.
	onRouteChange func()
	// takenAt is when with last took the locks, by the clock now. That is a system call, of which
	// each claim would otherwise make five.
	now     func() time.Duration
	takenAt time.Duration
}

// newSyncedMap returns an empty range map, and the syncer that replicates its routes to the other
// members and to a file in dir. The syncer borrows the map and the locks.
func newSyncedMap(m Member, dialer port.Dialer, dir string) (*lockedMap, *routesyncer.Syncer) {
	locked := &lockedMap{ranges: rangemap.New(), now: dialer.Machine.Now}
	syncer := routesyncer.New(locked.ranges, &locked.syncMu, dialer, dir, m.Group)
	syncer.ExcludeReadersWith(&locked.mu, &locked.routesMu)
	locked.onRouteChange = syncer.RoutesChanged
	return locked, syncer
}

// besideLookups is with for a use that changes nothing which readRoutes or readChanges may
// read.
func (m *lockedMap) besideLookups(use func(*rangemap.Map)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	use(m.ranges)
}

// readRoutes calls read without the map lock. It may use only the map's At, Before, Range and Scan,
// the ID and address of a Node, and the nodes' records.
func (m *lockedMap) readRoutes(read func(*rangemap.Map)) {
	m.routesMu.RLock()
	defer m.routesMu.RUnlock()
	read(m.ranges)
}

// readChanges is readRoutes for a reader that also uses AppendRoutes.
func (m *lockedMap) readChanges(read func(*rangemap.Map)) {
	m.syncMu.Lock()
	defer m.syncMu.Unlock()
	read(m.ranges)
}

// with calls use with the map locked. Route lookups and reports wait meanwhile, so use must not
// block, and must return within a few milliseconds.
func (m *lockedMap) with(use func(*rangemap.Map)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.syncMu.Lock()
	defer m.syncMu.Unlock()
	m.routesMu.Lock()
	defer m.routesMu.Unlock()
	m.takenAt = m.now()
	before := m.ranges.Stamp()
	use(m.ranges)
	if m.ranges.Stamp() != before {
		m.onRouteChange()
	}
}
