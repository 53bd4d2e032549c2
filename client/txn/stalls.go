package txn

// A commit that cannot reach one range must not keep others from its keys in the rest. The fault
// may be this gateway's alone, as with one cut link. So such a commit lets its locks expire, and
// later ones lock nothing else until that range has answered. A node leads many ranges, so what one
// of them has shown of the node holds for all. A key whose lock this gateway cannot ask about is
// likewise locked before any other.
//
// A commit also lets its locks expire while it waits for anything but a storage node, such as a
// timestamp or a route.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client"
)

// maxStalls is how many stalls are remembered. To forget one costs only time.
const maxStalls = 1 << 12

// stalls has the targets whose last prewrite failed, each with the time since which all have.
type stalls[Target comparable] struct {
	mu    sync.Mutex
	since map[Target]time.Time
}

func (s *stalls[Target]) note(target Target, hasFailed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !hasFailed {
		delete(s.since, target)
		return
	}
	if s.since == nil || len(s.since) >= maxStalls {
		s.since = map[Target]time.Time{}
	}
	if s.since[target].IsZero() {
		s.since[target] = time.Now()
	}
}

func (s *stalls[Target]) has(target Target) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.since[target].IsZero()
}

// anyFor says whether some stall has lasted for at least so long.
func (s *stalls[Target]) anyFor(age time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, since := range s.since {
		if time.Since(since) >= age {
			return true
		}
	}
	return false
}

// activity knows since when nothing has been under way.
type activity struct {
	mu       sync.Mutex
	underWay int
	endedAt  time.Time
}

func (a *activity) begin() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.underWay++
}

func (a *activity) end() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.underWay--
	a.endedAt = time.Now()
}

func (a *activity) isIdleFor(age time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.underWay == 0 && time.Since(a.endedAt) >= age
}

// hasStalledLeader says whether the last prewrite to a range's likely leader was lost.
func (db *DB) hasStalledLeader(route *client.Route) bool {
	replicas := db.leaders.order(route)
	return len(replicas) > 0 && db.stalledNodes.has(replicas[0].Node)
}

func (db *DB) hasStalledKey(keys [][]byte) bool {
	return slices.ContainsFunc(keys, func(k []byte) bool { return db.stalledKeys.has(string(k)) })
}

func (db *DB) clearStalledKeys(keys [][]byte) {
	if !db.stalledKeys.anyFor(0) {
		return
	}
	for _, key := range keys {
		db.stalledKeys.note(string(key), false)
	}
}

func (db *DB) hasStalls() bool {
	return db.stalledRanges.anyFor(0) || db.stalledNodes.anyFor(0) || db.stalledKeys.anyFor(0)
}

// lockAll prewrites every batch: first those with a stalled range or key, then those at stalled
// leaders, then the rest.
func (c *commit) lockAll(ctx context.Context, batches [][][]byte) error {
	if len(batches) == 1 || !c.db.hasStalls() {
		return c.db.sendAll(ctx, batches, c.prewriteBytes, c.prewrite)
	}
	lookups, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var stalled, suspect, others [][][]byte
	for _, keys := range batches {
		route, err := c.db.rangeOf(keys[0])(lookups)
		if err != nil {
			return err
		}
		switch {
		case c.db.stalledRanges.has(route.Range) || c.db.hasStalledKey(keys):
			stalled = append(stalled, keys)
		case c.db.hasStalledLeader(route):
			suspect = append(suspect, keys)
		default:
			others = append(others, keys)
		}
	}
	for _, group := range [][][][]byte{stalled, suspect, others} {
		if err := c.db.sendAll(ctx, group, c.prewriteBytes, c.prewrite); err != nil {
			return err
		}
	}
	return nil
}
