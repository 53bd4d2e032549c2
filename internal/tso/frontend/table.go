package frontend

import (
	"crypto/rand"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/meridian/client/fastlane"
)

// sessions finds a datagram's session without a lock. The low bits of an ID are its slot in the
// table, its top bit is fastlane.TicketSessionBit or 0, and the rest is random.
type sessions struct {
	slots [maxSessions]atomic.Pointer[session]
	// count leaves out the sessions that have not proved their address. gateways has one for
	// each caller other than a frontend, and ticketed is those without a connection.
	count, gateways, ticketed atomic.Int64
	// reach is the number of slots that have ever been used.
	reach atomic.Int64

	mu   sync.Mutex
	next uint64
}

func (t *sessions) find(id uint64) *session { return t.slots[id%maxSessions].Load() }

// all yields the sessions, pending ones included.
func (t *sessions) all(yield func(*session) bool) {
	for i := range t.reach.Load() {
		if s := t.slots[i].Load(); s != nil && !yield(s) {
			return
		}
	}
}

// place finds a free slot, and fills it with what build returns for its ID. The loops read a
// session without a lock, so that must be complete.
func (t *sessions) place(topBit uint64, build func(id uint64) *session) (hasRoom bool) {
	var random [8]byte
	rand.Read(random[:])
	id := le.Uint64(random[:])&^(fastlane.TicketSessionBit|(maxSessions-1)) | topBit
	t.mu.Lock()
	defer t.mu.Unlock()
	for range maxSessions {
		t.next = (t.next + 1) % maxSessions
		if slot := &t.slots[t.next]; slot.Load() == nil {
			t.reach.Store(max(t.reach.Load(), int64(t.next+1)))
			slot.Store(build(id | t.next))
			return true
		}
	}
	return false
}

// add takes a session that has a connection, and gives it its ID.
func (t *sessions) add(s *session) (hasRoom bool) {
	return t.place(0, func(id uint64) *session {
		s.ID = id
		t.count.Add(1)
		if s.frontend == "" && !s.OnlyCalls {
			t.gateways.Add(1)
		}
		return s
	})
}

func (t *sessions) remove(s *session) {
	t.slots[s.ID%maxSessions].Store(nil)
	t.count.Add(-1)
	if s.frontend == "" && !s.OnlyCalls {
		t.gateways.Add(-1)
	}
}
