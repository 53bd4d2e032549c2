package txn

// A commit that cannot reach one range must not keep others from its keys in the rest. The fault
// may be this gateway's alone, as with one cut link. So such a commit lets its locks expire, and
// later ones lock nothing else until that range has answered.

import (
	"context"
	"sync"
	"time"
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

// lockAll prewrites every batch, beginning with those whose ranges are stalled.
func (c *commit) lockAll(ctx context.Context, batches [][][]byte) error {
	if len(batches) == 1 || !c.db.stalledRanges.anyFor(0) {
		return c.db.sendAll(ctx, batches, c.prewriteBytes, c.prewrite)
	}
	lookups, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var stalled, others [][][]byte
	for _, keys := range batches {
		route, err := c.db.rangeOf(keys[0])(lookups)
		if err != nil {
			return err
		}
		if c.db.stalledRanges.has(route.Range) {
			stalled = append(stalled, keys)
		} else {
			others = append(others, keys)
		}
	}
	if err := c.db.sendAll(ctx, stalled, c.prewriteBytes, c.prewrite); err != nil {
		return err
	}
	return c.db.sendAll(ctx, others, c.prewriteBytes, c.prewrite)
}
