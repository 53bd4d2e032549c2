package load

import (
	"sync"
	"time"
)

// poller is the event loop that drives a worker's polled clients. Each still has its own socket,
// and reads it with its own system calls.
type poller struct {
	// busy are the clients that have something to wait for. Only sweep uses it.
	busy []turn

	mu sync.Mutex
	// woken are those that have been given a request since they were last found idle.
	woken []turn
}

// turn says when a client must next be polled, in the worker's time.
type turn struct {
	gateway *ownGateway
	at      time.Duration
}

// wake must follow each request.
func (p *poller) wake(g *ownGateway) {
	if g.isListed.Load() || g.isListed.Swap(true) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.woken = append(p.woken, turn{g, -WarmUp})
}

// sweep polls each client whose turn has come.
func (p *poller) sweep(start time.Time) {
	p.mu.Lock()
	p.busy = append(p.busy, p.woken...)
	p.woken = p.woken[:0]
	p.mu.Unlock()

	now := time.Since(start)
	stillBusy := p.busy[:0]
	for _, t := range p.busy {
		if t.at <= now {
			// A request that comes during the poll lists the client again.
			t.gateway.isListed.Store(false)
			wait, isBusy := t.gateway.client.Poll()
			if !isBusy || t.gateway.isListed.Swap(true) {
				continue
			}
			t.at = now + wait
		}
		stillBusy = append(stillBusy, t)
	}
	p.busy = stillBusy
}
