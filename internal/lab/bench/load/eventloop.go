package load

// Real gateways have machines of their own, but here 500 of them share a core. So a worker can spin
// in one event loop for all its clients, and measure what they lose by that. Each is still the real
// client, with its own socket, sessions and system calls. See journal/load-generator.md.

import (
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/eventloop"
)

// seat is one client's place in its worker's loop, and implements client.EventLoop.
type seat struct {
	eventloop.Seat
	loop *eventloop.Loop

	mu     sync.Mutex
	wakeAt time.Time
	// late is how long after wakeAt the client last got to run, which was at lateAt.
	late   time.Duration
	lateAt time.Time
}

func (s *seat) Watch(socket int, read, wake func()) (err error) {
	s.Seat, err = s.loop.Join(socket, read, wake)
	return err
}

// WakeAt is also called as the client's timer ends. A request may end it before the loop does.
func (s *seat) WakeAt(at time.Time) {
	s.Seat.WakeAt(at, false)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.wakeAt.IsZero() {
		if late := time.Since(s.wakeAt); late > 0 {
			s.late = late
			s.lateAt = s.wakeAt.Add(late)
		}
	}
	s.wakeAt = at
}

// lateness is how long a batch that left at the given time had been waiting for the loop.
func (s *seat) lateness(sentAt time.Time) time.Duration {
	const sameCall = 50 * time.Microsecond
	s.mu.Lock()
	defer s.mu.Unlock()
	if sentAt.Sub(s.lateAt).Abs() > sameCall {
		return 0
	}
	return s.late
}
