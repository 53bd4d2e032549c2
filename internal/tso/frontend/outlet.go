package frontend

import (
	"net/netip"
	"sync"

	"github.com/ledgerline/meridian/internal/tso/udp"
)

// outlet lets any goroutine send single datagrams from the frontend's port.
type outlet struct {
	// mu keeps the socket from being closed during a send. socket is nil afterwards.
	mu     sync.RWMutex
	socket *udp.Socket
}

func (o *outlet) send(datagram []byte, from udp.Source, to *udp.Addr) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	if o.socket != nil {
		o.socket.AnswerOne(datagram, from, to)
	}
}

func (o *outlet) sendTo(datagram []byte, from udp.Source, to netip.AddrPort) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	if o.socket != nil {
		raw := o.socket.AddrOf(to)
		o.socket.AnswerOne(datagram, from, &raw)
	}
}

// close must be called before the socket is closed.
func (o *outlet) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.socket = nil
}
