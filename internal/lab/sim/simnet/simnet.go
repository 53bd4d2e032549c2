// Package simnet is TCP in memory, between processes that can be paused, killed or cut off.
//
// It is for a test that runs under package seeded, where time is simulated and a goroutine runs
// until it blocks. That is why nothing here takes a lock.
package simnet

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"
)

// Network connects processes.
type Network struct {
	// Passes says whether packets from one process reach another. What does not pass is kept and
	// delivered later, as TCP would. Call Changed whenever its answers change.
	Passes func(from, to *Process) bool
	// Delay draws the time that one write takes to arrive.
	Delay func() time.Duration
	// Tap is called with the bytes of every write.
	Tap func(from, to *Process, data []byte)

	processes []*Process
	conns     []*conn
}

// Changed makes every connection ask Passes again.
func (n *Network) Changed() {
	n.conns = slices.DeleteFunc(n.conns, func(c *conn) bool { return c.closed })
	for _, c := range n.conns {
		c.signal()
	}
}

// ResetOne resets a random connection. The bytes that were on their way are lost.
func (n *Network) ResetOne() {
	n.Changed()
	if len(n.conns) > 0 {
		c := n.conns[rand.IntN(len(n.conns))]
		c.reset()
		c.peer.reset()
	}
}

// Process is one run of a program. It has the methods of a port.Port.
type Process struct {
	network *Network
	addr    string
	// listeners is keyed by the first bytes of a connection.
	listeners map[string]*listener
	// resumed is nil while the process runs.
	resumed chan struct{}
	// closed says that the process no longer listens. silent says that its machine is down too, so
	// that a caller gets no answer instead of a refusal.
	closed, silent bool
}

// Start makes a process that listens on addr. If several do, the newest gets new connections.
func (n *Network) Start(addr string) *Process {
	p := &Process{network: n, addr: addr, listeners: map[string]*listener{}}
	n.processes = append(n.processes, p)
	return p
}

// At is the process that a connection to addr would reach, or nil.
func (n *Network) At(addr string) *Process {
	var last *Process
	for _, p := range slices.Backward(n.processes) {
		if p.addr == addr && !p.closed {
			return p
		}
		if p.addr == addr && last == nil {
			last = p
		}
	}
	return last
}

// Checkpoint blocks while the process is paused. Its clock, disk and network all call this, so a
// paused process stops before it can next affect anything, or learn of anything.
func (p *Process) Checkpoint() {
	for p.resumed != nil {
		<-p.resumed
	}
}

// Pause is SIGSTOP.
func (p *Process) Pause() {
	if p.resumed == nil {
		p.resumed = make(chan struct{})
	}
}

// IsPaused is also true of a process that has been killed.
func (p *Process) IsPaused() bool { return p.resumed != nil }

// Resume is SIGCONT. It does nothing to a process that has ended.
func (p *Process) Resume() {
	if p.resumed != nil && !p.closed {
		close(p.resumed)
		p.resumed = nil
	}
}

// Kill ends the process for good, and its machine closes its connections.
func (p *Process) Kill() {
	p.Pause()
	_ = p.Close()
	p.silent = false
	for _, c := range p.network.conns {
		if c.owner == p {
			c.hangUp()
		}
	}
}

// CutPower ends the process for good, without closing its connections. Call Kill when its machine
// is back, which closes them.
func (p *Process) CutPower() {
	p.Pause()
	p.closed = true
	p.silent = true
}

// Dial connects to the process that listens on addr.
func (p *Process) Dial(ctx context.Context, addr string) (net.Conn, error) {
	const retransmitTime = time.Second
	n := p.network
	for wait := 2 * n.Delay(); ; wait = retransmitTime {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(wait):
		}
		p.Checkpoint()
		to := n.At(addr)
		switch {
		case to == nil:
			return nil, syscall.ECONNREFUSED
		case to.silent || !n.Passes(p, to) || !n.Passes(to, p):
			continue
		case to.closed:
			return nil, syscall.ECONNREFUSED
		}
		near := newConn(p)
		far := newConn(to)
		near.peer = far
		far.peer = near
		far.accepted = true
		n.conns = append(n.conns, near, far)
		go to.route(far)
		return near, nil
	}
}

const (
	prefixBytes = 4
	grpcPrefix  = "PRI "
	httpPrefix  = "GET "
)

// otherHTTPPrefixes go to the same listener as httpPrefix.
var otherHTTPPrefixes = []string{"POST", "PUT ", "DELE", "HEAD"}

// route hands a connection to the listener that its first four bytes choose, as port.Port does.
func (p *Process) route(c *conn) {
	prefix := make([]byte, prefixBytes)
	_, err := io.ReadFull(c, prefix)
	key := string(prefix)
	if slices.Contains(otherHTTPPrefixes, key) {
		key = httpPrefix
	}
	l := p.listeners[key]
	if err != nil || l == nil {
		c.hangUp()
		return
	}
	if key == grpcPrefix || key == httpPrefix {
		c.inbox = slices.Insert(c.inbox, 0, segment{data: prefix})
	}
	select {
	case l.arrivals <- c:
	case <-l.closed:
		c.hangUp()
	}
}

// GRPC is the listener for gRPC.
func (p *Process) GRPC() net.Listener { return p.Magic(grpcPrefix) }

// HTTP is the listener for HTTP/1.
func (p *Process) HTTP() net.Listener { return p.Magic(httpPrefix) }

// Magic is the listener for connections that open with these four bytes.
func (p *Process) Magic(prefix string) net.Listener {
	if p.listeners[prefix] == nil {
		p.listeners[prefix] = &listener{p.Addr(), make(chan net.Conn), make(chan struct{})}
	}
	return p.listeners[prefix]
}

// Serve has nothing to do, because Dial routes each connection.
func (p *Process) Serve() {}

// Addr is where the process listens.
func (p *Process) Addr() net.Addr { return address(p.addr) }

// Close ends the listeners, and the connections that they accepted.
func (p *Process) Close() error {
	p.closed = true
	for _, l := range p.listeners {
		_ = l.Close()
	}
	for _, c := range p.network.conns {
		if c.owner == p && c.accepted {
			c.hangUp()
		}
	}
	return nil
}

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }

type listener struct {
	addr     net.Addr
	arrivals chan net.Conn
	closed   chan struct{}
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.arrivals:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	select {
	case <-l.closed: // It was closed before.
	default:
		close(l.closed)
	}
	return nil
}
