package frontend

// This file takes the Lookups that come as datagrams, which are called errands. Nothing may delay a
// loop, so that only checks an errand and copies it into a queue. One goroutine takes it from there
// to the work gate, and whichever has the answer sends it. See journal/lookups-in-ticks.md.

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/tso/udp"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// maxErrands may be queued, in 1.4 MB. One identity gets half of that, which is 100 ms of a
	// burst at the target's load. A further errand is dropped, and is retried over its connection.
	maxErrands    = 4096
	maxOwnErrands = maxErrands / 2
)

// errandDesk queues a frontend's errands, and sends their answers.
type errandDesk struct {
	queue chan errand
	// underWay counts the errands that have left the queue, and have not ended.
	underWay atomic.Int32
	// isRelay says that answers end with the leader's tag, and so cannot end early.
	isRelay bool
	outlet  *outlet
}

// errand is copied whole, so that a loop allocates nothing for it.
type errand struct {
	of     *errands
	serial uint64
	from   udp.Addr
	size   int
	body   [fastlane.MaxErrand]byte
}

// errands is one session's state for them.
type errands struct {
	desk    *errandDesk
	session *session
	// host is the IP address that the session has proved. Routes are larger than their Lookup, so
	// no other address gets any.
	host netip.Addr
	// open is apart from the Lookups of the connection, so that a retry has room there.
	open lookups

	mu      sync.Mutex
	serials serials
}

func newErrandDesk(outlet *outlet) *errandDesk {
	return &errandDesk{queue: make(chan errand, maxErrands), outlet: outlet}
}

func (d *errandDesk) join(s *session, service *lookupService, host netip.Addr) *errands {
	e := &errands{desk: d, session: s, host: host}
	e.open = lookups{lookupService: service, session: s.Session, owner: s.tenant.owner, errands: e}
	return e
}

// hostOf is the IP address of a connection's other end, in the form that udp.Addr gives.
func hostOf(conn net.Conn) netip.Addr {
	// An error leaves the zero address, from which no datagram comes.
	addr, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	return addr.Addr().Unmap().WithZone("")
}

// post is a loop's whole part. It takes an authentic Lookup, and returns false if that is dropped.
// The session's errands may be nil.
func (e *errands) post(now time.Duration, f fastlane.Frame, from *udp.Addr) (isQueued bool) {
	if e == nil || e.session.revoked.Load() || len(f.Body) > fastlane.MaxErrand {
		return false
	}
	// The address is checked first, so that a copy from elsewhere does not use up the serial.
	if from.IP() != e.host || !e.admit(now, f.Serial) {
		return false
	}
	queued := errand{of: e, serial: f.Serial, from: *from}
	queued.size = copy(queued.body[:], f.Body)
	own := &e.session.tenant.queuedErrands
	if own.Add(1) <= maxOwnErrands {
		select {
		case e.desk.queue <- queued:
			return true
		default: // The queue is full.
		}
	}
	own.Add(-1)
	return false
}

// admit takes a serial only once, since it is also the nonce of the answer.
func (e *errands) admit(now time.Duration, serial uint64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.serials.admit(now, serial, lookupCost)
}

// run passes errands on until ctx ends. While they are many it sleeps between its rounds, so that
// the loops need not wake a thread for each. It sleeps for half a tick, because the leader's own
// tick comes on top of that.
func (d *errandDesk) run(ctx context.Context) {
	for {
		select {
		case e := <-d.queue:
			e.of.session.tenant.queuedErrands.Add(-1)
			e.of.open.take(fastlane.Frame{Serial: e.serial, Body: e.body[:e.size]}, e.from)
		case <-ctx.Done():
			return
		}
		if len(d.queue) == 0 {
			time.Sleep(workgate.GatherTime(int(d.underWay.Load())) / 2)
		}
	}
}

var answerPackets = sync.Pool{New: func() any { return new(fastlane.Packet) }}

// answer sends the Routes for a Lookup, and keeps none of the answer.
func (e *errands) answer(l *Lookup, answer []byte) {
	packet := answerPackets.Get().(*fastlane.Packet)
	defer answerPackets.Put(packet)
	body := fastlane.AppendRoutes(packet.Body(), l.queuedFor, answer)
	if e.desk.isRelay {
		body = appendTaggedRoutes(packet.Body(), l.queuedFor, answer)
	}
	f := fastlane.Frame{Kind: fastlane.Routes, Serial: l.serial, Body: body}
	e.desk.outlet.send(e.session.Seal(packet, f), e.session.answersFrom, &l.from)
}

// appendTaggedRoutes is fastlane.AppendRoutes for a relay. It keeps all routes and their tag, or
// else only the outcome.
func appendTaggedRoutes(b []byte, queued time.Duration, answer []byte) []byte {
	b = fastlane.AppendRoutes(b, queued, nil)
	answer = answer[min(len(answer), 1):] // A datagram is always the last part.
	if len(b)+len(answer) > fastlane.MaxDatagramBody {
		answer = answer[:1]
	}
	return append(b, answer...)
}
