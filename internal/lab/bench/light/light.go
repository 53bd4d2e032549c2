// Package light plays more gateways than real clients would fit on one machine. A light gateway has
// a ticket and a session at every frontend that it is given, and nothing else: no socket of its
// own, no first contact, no routes and no choice of paths. So it costs the frontends what an idle
// real gateway does, and this process about 2 KB for each session.
//
// Each session checks in, and takes one timestamp, when it opens and then as often as a large
// fleet's do. Every timestamp is checked against those that other light gateways have received.
package light

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/internal/machine"
)

const (
	// sockets is enough for their buffers to hold the answers to a fleet that starts at once.
	sockets = 64
	// A request is repeated after between one and two times retryAfter.
	retryAfter = 250 * time.Millisecond
	lookEvery  = 20 * time.Millisecond
	// A late Opened is still taken, for the last maxOpenings.
	maxOpenings = 4
)

// Frontend is where the gateways open sessions. Issue is called once for each gateway.
type Frontend struct {
	Addr  netip.AddrPort
	Issue func() (fastlane.Ticket, error)
}

// Fleet is light gateways.
type Fleet struct {
	groups   []*group
	checkGap time.Duration
	running  sync.WaitGroup
	stop     context.CancelFunc
	// served counts, for each frontend, the sessions that have had a timestamp and not ended.
	served []atomic.Int64

	mu             sync.Mutex
	highest        uint64
	seen           map[uint64]bool
	answers, wrong int64
}

// group is the sessions that share a socket.
type group struct {
	fleet  *Fleet
	socket *net.UDPConn

	mu    sync.Mutex
	lines []*line
	// byID has each line under the IDs of its openings, or that of its session.
	byID   map[uint64]*line
	packet fastlane.Packet
}

// line is one gateway's dealings with one frontend. It has openings or a session, or neither.
type line struct {
	frontend int
	to       netip.AddrPort
	ticket   fastlane.Ticket
	openings []*fastlane.Opening
	session  *fastlane.Session
	// serial is that of the last CheckIn and Ask. floor is the highest timestamp before that Ask.
	serial, floor uint64
	// isAsking and isCheckingIn are set until each has its answer.
	isAsking, isCheckingIn, isServed bool
	dueAt                            time.Time
}

// New gives so many gateways their tickets. The caller must Close the fleet.
func New(gateways int, frontends []Frontend) (*Fleet, error) {
	f := &Fleet{
		checkGap: gateway.Fleet(gateways).CheckGap(), stop: func() {},
		served: make([]atomic.Int64, len(frontends)), seen: map[uint64]bool{},
	}
	for range sockets {
		socket, err := net.ListenUDP("udp", nil)
		if err != nil {
			f.Close()
			return nil, err
		}
		_ = socket.SetReadBuffer(4 << 20) // A smaller buffer costs only retries.
		f.groups = append(f.groups, &group{fleet: f, socket: socket, byID: map[uint64]*line{}})
	}
	for i := range gateways {
		g := f.groups[i%sockets]
		for number, frontend := range frontends {
			ticket, err := frontend.Issue()
			if err != nil {
				f.Close()
				return nil, err
			}
			g.lines = append(g.lines, &line{frontend: number, to: frontend.Addr, ticket: ticket})
		}
	}
	return f, nil
}

// Start has all gateways open their sessions at once.
func (f *Fleet) Start(ctx context.Context) {
	ctx, f.stop = context.WithCancel(ctx)
	for _, g := range f.groups {
		f.running.Go(g.read)
		f.running.Go(func() {
			for isAlive := true; isAlive; isAlive = machine.Sleep(ctx, lookEvery) {
				g.sendDue()
			}
		})
	}
}

// Served is how many gateways have had a timestamp in their present session with a frontend.
func (f *Fleet) Served(frontend int) int { return int(f.served[frontend].Load()) }

// Answers counts all timestamps, and those that were old or repeated.
func (f *Fleet) Answers() (all, wrong int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.answers, f.wrong
}

// Close ends every session with a Goodbye.
func (f *Fleet) Close() {
	f.stop()
	for _, g := range f.groups {
		g.mu.Lock()
		for _, l := range g.lines {
			if l.session != nil {
				g.send(l, l.session.Farewell(&g.packet))
			}
		}
		g.socket.Close()
		g.mu.Unlock()
	}
	f.running.Wait()
}

func (f *Fleet) floor() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.highest
}

func (f *Fleet) check(timestamp, floor uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.answers++
	if timestamp <= floor || f.seen[timestamp] {
		f.wrong++
	}
	f.seen[timestamp] = true
	f.highest = max(f.highest, timestamp)
}

func (g *group) send(l *line, datagram []byte) {
	_, _ = g.socket.WriteToUDPAddrPort(datagram, l.to) // A failure is a loss.
}

// sendDue gives way after each request, so that answers are read in between.
func (g *group) sendDue() {
	now := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, l := range g.lines {
		if !now.Before(l.dueAt) {
			g.request(l)
			g.mu.Unlock()
			runtime.Gosched()
			g.mu.Lock()
		}
	}
}

func (g *group) request(l *line) {
	l.dueAt = time.Now().Add(retryAfter + rand.N(retryAfter))
	if l.session == nil {
		if len(l.openings) == maxOpenings {
			delete(g.byID, l.openings[0].ID())
			l.openings = l.openings[1:]
		}
		opening := fastlane.NewOpening(l.ticket, 0)
		l.openings = append(l.openings, opening)
		g.byID[opening.ID()] = l
		g.send(l, opening.Datagram())
		return
	}
	if !l.isAsking && !l.isCheckingIn {
		l.isAsking = true
		l.isCheckingIn = true
	}
	l.serial++
	if l.isCheckingIn {
		body := fastlane.CheckInBody{}.Append(g.packet.Body())
		f := fastlane.Frame{Kind: fastlane.CheckIn, Serial: l.serial, Body: body}
		g.send(l, l.session.Seal(&g.packet, f))
	}
	if l.isAsking {
		l.floor = g.fleet.floor()
		f := fastlane.Frame{Kind: fastlane.Ask, Serial: l.serial, Body: []byte{1, 0, 0, 0}}
		g.send(l, l.session.Seal(&g.packet, f))
	}
}

// reset gives up a line's openings or session.
func (g *group) reset(l *line) {
	for _, opening := range l.openings {
		delete(g.byID, opening.ID())
	}
	if l.session != nil {
		delete(g.byID, l.session.ID)
	}
	if l.isServed {
		g.fleet.served[l.frontend].Add(-1)
	}
	*l = line{frontend: l.frontend, to: l.to, ticket: l.ticket, dueAt: l.dueAt}
}

func (g *group) read() {
	packet := new(fastlane.Packet)
	for {
		n, err := g.socket.Read(packet.Bytes[:])
		if err != nil {
			return
		}
		if f, ok := fastlane.Parse(packet.Bytes[:n]); ok {
			g.take(packet, f)
		}
	}
}

func (g *group) take(packet *fastlane.Packet, f fastlane.Frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l := g.byID[f.Serial]; f.Kind == fastlane.Opened && l != nil {
		for _, opening := range l.openings {
			if session, _, ok := opening.Finish(f); ok {
				g.reset(l)
				l.session = session
				g.byID[session.ID] = l
				g.request(l)
			}
		}
		return
	}
	l := g.byID[f.Session]
	if l == nil || l.session == nil || (f.Kind != fastlane.Gone && !l.session.Open(packet, &f)) {
		return
	}
	notice, _ := f.Notice()
	last, isNumber := f.Number()
	switch {
	case f.Kind == fastlane.Gone || (f.Kind == fastlane.Notice && notice.IsStopping):
		g.reset(l)
		l.dueAt = time.Now().Add(rand.N(retryAfter))
		return
	case f.Kind == fastlane.RosterPage:
		l.isCheckingIn = false
	case f.Kind == fastlane.Answer && isNumber && l.isAsking && f.Serial == l.serial:
		l.isAsking = false
		g.fleet.check(last, l.floor)
		if !l.isServed {
			l.isServed = true
			g.fleet.served[l.frontend].Add(1)
		}
	default:
		return
	}
	if !l.isAsking && !l.isCheckingIn {
		l.dueAt = time.Now().Add(g.fleet.checkGap/2 + rand.N(g.fleet.checkGap/2))
	}
}
