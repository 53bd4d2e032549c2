// Package holds keeps track of the timestamps at which a gateway still reads. The client reports
// the oldest to the cluster, whose garbage collection then spares the versions that it can see.
package holds

import (
	"runtime"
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
	set     *Set
	id      uint64
	cleanup runtime.Cleanup
}

// Add holds a timestamp until Release. If the Hold is dropped instead, it ends when Go's garbage
// collector finds it, which can take two minutes.
func (s *Set) Add(ts timestamp.Timestamp) *Hold {
	s.mu.Lock()
	if s.held == nil {
		s.held = map[uint64]timestamp.Timestamp{}
	}
	s.lastID++
	h := &Hold{set: s, id: s.lastID}
	s.held[h.id] = ts
	s.mu.Unlock()
	h.cleanup = runtime.AddCleanup(h, s.remove, h.id)
	return h
}

// Release ends the hold. A second call does nothing.
func (h *Hold) Release() {
	h.cleanup.Stop()
	h.set.remove(h.id)
}

func (s *Set) remove(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.held, id)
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
