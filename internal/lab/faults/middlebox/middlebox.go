// Package middlebox stands in front of servers as a firewall, a NAT or a balancer does. It passes
// TCP and UDP on by flows, and can break those one by one. It uses only ordinary sockets on
// loopback, so it needs no namespace, and works in a simulated scene too.
package middlebox

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// Protocols is a set of them.
type Protocols uint8

// These can be joined with |.
const (
	TCP Protocols = 1 << iota
	UDP
)

// Box has one address. It is safe for concurrent use.
type Box struct {
	Addr    string
	udp     *net.UDPConn
	closers []io.Closer

	mu       sync.Mutex
	backends []string
	blocked  Protocols
	// deadEvery is from DropEvery, and maxAnswer from DropAnswersOver.
	deadEvery int
	maxAnswer atomic.Int64
	// flows has all that there have been, and bySender those of datagrams that are in the table.
	flows    []*flow
	bySender map[netip.AddrPort]*flow
	opened   map[Protocols]int
}

// flow is a TCP connection, or the datagrams from one address.
type flow struct {
	protocol Protocols
	// near is nil for datagrams. far leads to the backend, and is nil if that has refused.
	near, far       net.Conn
	isDead, isEnded atomic.Bool
}

// Start gives new flows of each protocol to the backends in turn.
func Start(backends ...string) (*Box, error) {
	addr, reservation, err := cluster.ReserveAddr()
	if err != nil {
		return nil, err
	}
	b := &Box{
		Addr: addr, backends: backends, closers: []io.Closer{reservation},
		bySender: map[netip.AddrPort]*flow{}, opened: map[Protocols]int{},
	}
	listener, err := net.Listen("tcp", addr)
	if err == nil {
		b.closers = append(b.closers, listener)
		b.udp, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(addr)))
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	b.closers = append(b.closers, b.udp)
	go b.accept(listener)
	go b.passDatagrams()
	return b, nil
}

// Close ends all flows.
func (b *Box) Close() {
	for _, closer := range b.closers {
		closer.Close()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range b.flows {
		f.end()
	}
}

// Forget silently drops whatever the present flows carry from now on. New flows pass.
func (b *Box) Forget(which Protocols) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range b.flows {
		if f.protocol&which != 0 {
			f.isDead.Store(true)
		}
	}
}

// Rebind gives each sender's next datagram another port, as a NAT does that has lost its table.
func (b *Box) Rebind() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range b.bySender {
		f.end()
	}
	clear(b.bySender)
}

// PointAt changes where new flows go. The present ones stay, as conntrack's entries do.
func (b *Box) PointAt(backends ...string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.backends = backends
}

// Block drops all flows of these protocols, and lets the others pass again.
func (b *Box) Block(which Protocols) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.blocked = which
}

// DropEvery makes one in so many new flows dead from the start, as on a bad path among several.
func (b *Box) DropEvery(flows int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.deadEvery = flows
}

// DropAnswersOver drops the backends' datagrams of more bytes, as a path with a wrong MTU does.
func (b *Box) DropAnswersOver(bytes int) { b.maxAnswer.Store(int64(bytes)) }

// OpenConnections counts the TCP connections, the dead ones included.
func (b *Box) OpenConnections() (open int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range b.flows {
		if f.protocol == TCP && !f.isEnded.Load() {
			open++
		}
	}
	return open
}

// open is called with the lock held.
func (b *Box) open(protocol Protocols, network string, near net.Conn) *flow {
	number := b.opened[protocol]
	b.opened[protocol]++
	f := &flow{protocol: protocol, near: near}
	f.isDead.Store(b.deadEvery > 0 && number%b.deadEvery == 0)
	// Like a balancer with health checks, it passes over the backends that refuse.
	for i := 0; f.far == nil && i < len(b.backends); i++ {
		if far, err := net.Dial(network, b.backends[(number+i)%len(b.backends)]); err == nil {
			f.far = far
		}
	}
	b.flows = append(b.flows, f)
	return f
}

func (f *flow) end() {
	f.isEnded.Store(true)
	for _, conn := range []net.Conn{f.near, f.far} {
		if conn != nil {
			conn.Close()
		}
	}
}

func (b *Box) passes(f *flow) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if f.protocol&b.blocked&TCP != 0 {
		f.isDead.Store(true) // A stream must have no holes.
	}
	return !f.isDead.Load() && f.protocol&b.blocked == 0
}

func (b *Box) accept(listener net.Listener) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		b.mu.Lock()
		f := b.open(TCP, "tcp", near)
		b.mu.Unlock()
		if f.far == nil {
			f.end()
			continue
		}
		go b.passBytes(f, f.far, f.near)
		go b.passBytes(f, f.near, f.far)
	}
}

// passBytes keeps even the end of a dead connection from the other side.
func (b *Box) passBytes(f *flow, to, from net.Conn) {
	buffer := make([]byte, 16<<10)
	for {
		n, err := from.Read(buffer)
		passes := b.passes(f)
		if passes && err == nil {
			_, err = to.Write(buffer[:n])
		}
		if err != nil {
			if passes {
				f.end()
			}
			return
		}
	}
}

func (b *Box) passDatagrams() {
	buffer := make([]byte, 2<<10)
	for {
		n, sender, err := b.udp.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		b.mu.Lock()
		f := b.bySender[sender]
		if f == nil {
			f = b.open(UDP, "udp", nil)
			b.bySender[sender] = f
			go b.passAnswers(f, sender)
		}
		b.mu.Unlock()
		if f.far != nil && b.passes(f) {
			_, _ = f.far.Write(buffer[:n])
		}
	}
}

func (b *Box) passAnswers(f *flow, to netip.AddrPort) {
	buffer := make([]byte, 2<<10)
	for f.far != nil {
		n, err := f.far.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		limit := b.maxAnswer.Load()
		if err == nil && b.passes(f) && (limit == 0 || int64(n) <= limit) {
			_, _ = b.udp.WriteToUDPAddrPort(buffer[:n], to)
		}
	}
}
