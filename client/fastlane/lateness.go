package fastlane

// Silence may mean a broken flow, or only that the frontend or the gateway itself is overloaded.
// The remedies for the first add to the second: on a busy machine, a fleet that took one for the
// other kept itself down with new sockets and handshakes. So all of a gateway's links wait longer
// once any has seen something come late, as TCP backs off its timeout.

import (
	"sync"
	"time"
)

// lateness is how late the answers to probes and Opens, and the links' own timers, have recently
// been. It is safe for concurrent use.
type lateness struct {
	mu sync.Mutex
	// worst was noted at notedAt, and halves with each ConnectTime/4 since.
	worst   time.Duration
	notedAt time.Time
	// heardAt is when a probe or an Open was last answered by a datagram, or a doubt last arose.
	heardAt time.Time
}

func (l *lateness) recent(now time.Time) time.Duration {
	return l.worst >> min(max(now.Sub(l.notedAt), 0)/(ConnectTime/4), 63)
}

// note takes a delay, which ends now. hears says that datagrams seem to have passed until now.
func (l *lateness) note(delay time.Duration, hears bool) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if hears {
		l.heardAt = now
	}
	delay = min(delay, ConnectTime/8)
	if delay > l.recent(now) {
		l.worst = delay
		l.notedAt = now
	}
}

// stretch returns a wait that is long enough in spite of the lateness. It adds at most 2 s.
func (l *lateness) stretch(wait time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(wait, 4*l.recent(time.Now()))
}

// HearsDatagrams is false once the links that are in doubt have heard nothing for a second, so
// that UDP may be blocked altogether.
func (c *Caller) HearsDatagrams() bool {
	c.lateness.mu.Lock()
	defer c.lateness.mu.Unlock()
	return time.Since(c.lateness.heardAt) < ConnectTime/4
}
