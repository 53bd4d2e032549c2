// Package holds keeps track of the timestamps at which a gateway still reads. The client reports
// the oldest to the cluster, whose garbage collection then spares the versions that it can see.
package holds

import (
	"sync"

	"github.com/ledgerline/meridian/client/timestamp"
)

// Set is a gateway's holds. Its zero value is empty, and it is safe for concurrent use.
type Set struct {
	mu     sync.Mutex
	held   map[uint64]timestamp.Timestamp
	lastID uint64
}

// Hold keeps one timestamp in its Set.
type Hold struct {
	set *Set
	id  uint64
}

// Add holds a timestamp until Release.
func (s *Set) Add(ts timestamp.Timestamp) *Hold {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = map[uint64]timestamp.Timestamp{}
	}
	s.lastID++
	s.held[s.lastID] = ts
	return &Hold{set: s, id: s.lastID}
}

// Release ends the hold. A second call does nothing.
func (h *Hold) Release() {
	h.set.mu.Lock()
	defer h.set.mu.Unlock()
	delete(h.set.held, h.id)
}

// Oldest returns the lowest timestamp that is held, or 0 if there is none.
func (s *Set) Oldest() (oldest timestamp.Timestamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, ts := range s.held {
		if ts != 0 && (oldest == 0 || ts < oldest) {
			oldest = ts
		}
	}
	return oldest
}

// LowestQuery is the service whose hold a collector ends in order to learn the lowest named hold,
// since PD's protocol has no other way to ask. The answer names the service None only if there is
// no hold. Other callers cannot tell that from a hold of that name, which TiDB's collector sets.
const (
	LowestQuery = "txn.DB.GC"
	None        = "gc_worker"
)
