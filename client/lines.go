package client

import (
	"sync"
	"time"
)

const (
	// maxConnsPerAddr bounds the requests that one address works on. The rest wait in line.
	maxConnsPerAddr = 16
	// stalledAfter is how long a line may bring no route before its lookups join another.
	stalledAfter = 250 * time.Millisecond
)

// lines counts the requests of all a Router's lookups at each address.
//
// If every late lookup waited in every line, the group would have many times the work just when it
// is slow, and would not catch up again. So a hedge needs a free connection, unless it is the
// lookup's way from lines that have stalled to one that moves.
type lines struct {
	mu sync.Mutex
	// at has only the addresses with requests.
	at map[string]line
}

type line struct {
	requests int
	// movedAt is when a request last brought a route.
	movedAt time.Time
}

func (l line) isMoving() bool { return time.Since(l.movedAt) < stalledAfter }

// join counts a request to addr, or says that it must not be made. pending counts the requests that
// its lookup has at each address.
func (l *lines) join(addr string, pending map[string]int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	joined := l.at[addr]
	if joined.requests >= maxConnsPerAddr {
		for other, requests := range pending {
			if requests > 0 && (l.at[other].isMoving() || !joined.isMoving()) {
				return false
			}
		}
	}
	if l.at == nil {
		l.at = map[string]line{}
	}
	joined.requests++
	l.at[addr] = joined
	return true
}

// leave ends a request that join has counted.
func (l *lines) leave(addr string, broughtRoute bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	left := l.at[addr]
	left.requests--
	if broughtRoute {
		left.movedAt = time.Now()
	}
	l.at[addr] = left
	if left.requests == 0 {
		delete(l.at, addr)
	}
}
