package fastlane

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// Caller is what a gateway, or a door that polls members, brings to each of its links.
type Caller struct {
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Door is the caller's own address, if it is one.
	Door string
	// MaxBackoff bounds the random pause before each new attempt to connect. Even the first is spread over all of it:
	// thousands of gateways lose a door together, just when their other doors need the machines most.
	MaxBackoff time.Duration
	// Ping sends a datagram from the socket that the caller reads answers on. If it is nil, none are used.
	Ping func(datagram []byte, to netip.AddrPort)
	// Join may refuse a door of another cluster.
	Join func(cluster uint64) error
	// Receive takes the frames that come over a connection.
	Receive func(*Link, Frame)
	// Changed is called with nil when a link comes up, and with the reason when it goes or stays down.
	Changed func(*Link, error)
}

// Link keeps a session with one door, and opens another whenever that ends.
type Link struct {
	Addr   string
	caller *Caller
	close  context.CancelFunc
	line   atomic.Pointer[Line]
	failed atomic.Bool
}

// Line is a link's session of the moment.
type Line struct {
	*Session
	To netip.AddrPort
	// LocalHost is the caller's own address on this session.
	LocalHost string
	// unanswered counts checks since the last roster, and undelivered counts rosters since the last datagram.
	unanswered, undelivered atomic.Int32
	pings                   uint64
	ping                    Packet
}

const (
	maxUnanswered = 4
	// maxUndelivered is when a door that answers its connection is taken to be out of reach for datagrams.
	maxUndelivered = 3
)

// Link starts to connect, and goes on until the context ends or the link is closed.
func (c *Caller) Link(ctx context.Context, addr string) *Link {
	ctx, cancel := context.WithCancel(ctx)
	l := &Link{Addr: addr, caller: c, close: cancel}
	go l.keep(ctx)
	return l
}

// Close ends the link.
func (l *Link) Close() { l.close() }

// Line is nil while the link is down.
func (l *Link) Line() *Line { return l.line.Load() }

// Failed is false while the link is up, and during its first attempt.
func (l *Link) Failed() bool { return l.failed.Load() }

func (l *Link) keep(ctx context.Context) {
	for failures := 0; ; failures = min(failures+1, 2) {
		// The time allowed grows, or a door that is slow under a storm of handshakes would finish none.
		err := l.run(ctx, time.Second<<failures)
		if l.line.Swap(nil) != nil {
			failures = 0
		}
		l.failed.Store(true)
		l.caller.Changed(l, err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(l.caller.MaxBackoff)):
		}
	}
}

func (l *Link) run(ctx context.Context, handshakeTime time.Duration) error {
	handshake, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	conn, err := l.caller.Dial(handshake, l.Addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(handshakeTime))
	session, cluster, err := open(conn, l.caller.Door)
	if err == nil {
		err = l.caller.Join(cluster)
	}
	if err != nil {
		return err
	}
	_ = conn.SetDeadline(time.Time{})

	line := &Line{Session: session}
	line.To, _ = netip.ParseAddrPort(conn.RemoteAddr().String())
	line.LocalHost, _, _ = net.SplitHostPort(conn.LocalAddr().String())
	line.undelivered.Store(maxUndelivered)
	l.line.Store(line)
	l.failed.Store(false)
	line.sendPing(l.caller, new(Packet), 0)
	l.caller.Changed(l, nil)
	for {
		f, err := session.Read()
		if err != nil {
			return err
		}
		if f.Kind == Roster {
			line.unanswered.Store(0)
			line.undelivered.Store(min(line.undelivered.Load()+1, maxUndelivered))
		}
		l.caller.Receive(l, f)
	}
}

// Check asks for the roster, and drops a session that has stopped answering. One goroutine calls it at a steady pace.
func (l *Link) Check(announcement []byte) {
	line := l.Line()
	if line == nil {
		return
	}
	if line.unanswered.Add(1) > maxUnanswered {
		_ = line.conn.SetDeadline(time.Unix(1, 0))
		return
	}
	line.Send(Frame{Kind: Check, Body: announcement})
	if line.undelivered.Load() > 0 {
		line.pings++
		line.sendPing(l.caller, &line.ping, line.pings)
	}
}

func (l *Line) sendPing(c *Caller, p *Packet, serial uint64) {
	if c.Ping != nil {
		c.Ping(l.Seal(p, Frame{Kind: Ping, Serial: serial}), l.To)
	}
}

// Datagrams says whether to send datagrams rather than use the connection.
func (l *Line) Datagrams() bool { return l.undelivered.Load() < maxUndelivered }

// Open is Session.Open, and notes that datagrams get through.
func (l *Line) Open(p *Packet, f *Frame) bool {
	if !l.Session.Open(p, f) {
		return false
	}
	if l.undelivered.Load() != 0 {
		l.undelivered.Store(0)
	}
	return true
}
