package eventloop

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
)

// Pool has running loops, at most one for each processor. Its zero value is ready for use.
type Pool struct {
	mu    sync.Mutex
	loops []*Loop
}

// Shared is the process's Pool.
var Shared = new(Pool)

// Join is Loop.Join at a new loop, or else at the one with the fewest clients.
func (p *Pool) Join(socket int, read, wake func()) (Seat, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.loops) < runtime.GOMAXPROCS(0) {
		l, err := New()
		if err != nil {
			return Seat{}, err
		}
		l.start()
		p.loops = append(p.loops, l)
	}
	l := slices.MinFunc(p.loops, func(a, b *Loop) int {
		return cmp.Compare(a.population(), b.population())
	})
	defer p.closeIfEmpty(l)
	return l.Join(socket, read, wake)
}

// Leave is Seat.Leave for a seat from Join.
func (p *Pool) Leave(s Seat) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.Leave()
	p.closeIfEmpty(s.loop)
}

func (p *Pool) closeIfEmpty(l *Loop) {
	if l.population() == 0 {
		l.Close()
		p.loops = slices.DeleteFunc(p.loops, func(other *Loop) bool { return other == l })
	}
}
