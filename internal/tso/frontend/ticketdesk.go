package frontend

// An Open takes ten times as long as an Ask, and allocates. So a loop only copies it into a queue,
// as it does an errand, and a goroutine does the rest. CheckIns, and datagrams whose session is
// unknown, have queues of their own, so that a flood of one kind drops none of the others.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/tso/ticketed"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

const (
	// The queues take 5 MB, 2.5 MB and 0.4 MB. What does not fit is dropped, and is retried.
	maxQueuedOpens    = 8192
	maxQueuedCheckIns = 4096
	maxQueuedStrays   = 4096
	// One identity may queue all but an eighth of the CheckIns.
	maxOwnCheckIns = maxQueuedCheckIns - maxQueuedCheckIns/8
	// checkInCost is for a session's rate limit. It lets a roster of 50 pages be read at once.
	checkInCost = time.Millisecond
)

// ticketDesk answers the Opens and CheckIns, and sends Gone.
type ticketDesk struct {
	tickets         *tickets
	opens, checkIns chan letter
	strays          chan envelope
	// queuedCheckIns counts them by the bucket of their identity.
	queuedCheckIns [buckets]atomic.Int32
	packet         fastlane.Packet
	// These belong to the goroutine for Opens.
	opened  fastlane.Packet
	repeats ticketed.Repeats
}

// envelope is a datagram without its body. It has no pointer, so the collector skips the queues.
type envelope struct {
	kind            fastlane.Kind
	session, serial uint64
	from            udp.Addr
	called          udp.LocalIP
	// bucket is set for a CheckIn.
	bucket uint
}

type letter struct {
	envelope
	size int
	body [max(fastlane.MaxOpen, fastlane.MaxCheckIn)]byte
}

func (l *letter) frame() fastlane.Frame {
	return fastlane.Frame{Kind: l.kind, Session: l.session, Serial: l.serial, Body: l.body[:l.size]}
}

func newTicketDesk(t *tickets) *ticketDesk {
	return &ticketDesk{
		tickets:  t,
		opens:    make(chan letter, maxQueuedOpens),
		checkIns: make(chan letter, maxQueuedCheckIns),
		strays:   make(chan envelope, maxQueuedStrays),
	}
}

// authenticate finds the session of datagram i in the loop's burst, and unseals its frame. It
// returns nil if the loop has nothing more to do for it.
func (l *loop) authenticate(i int, packet *fastlane.Packet, f *fastlane.Frame) *session {
	s := l.frontend.sessions.find(f.Session)
	isQueued := false
	switch {
	case f.Kind == fastlane.Open:
		isQueued = postLetter(l.frontend.tickets.desk.opens, l.envelopeOf(i, f), f.Body)
	case s == nil || s.ID != f.Session:
		l.postStray(i, f)
	case !s.Open(packet, f):
		// It is forged or damaged.
	case s.ticketed == nil:
		return s
	default:
		verdict := s.ticketed.Take(l.now, f.Kind, l.requestSocket.Sender(i).AddrPort())
		if verdict == ticketed.AnswerGone {
			l.postStray(i, f)
			break
		}
		if verdict == ticketed.Serve && f.Kind != fastlane.CheckIn {
			return s
		}
		isQueued = verdict == ticketed.Done || l.postCheckIn(s, i, f)
	}
	if !isQueued {
		l.counters.refused.Add(1)
	}
	return nil
}

func (l *loop) envelopeOf(i int, f *fastlane.Frame) envelope {
	socket := l.requestSocket
	return envelope{
		kind: f.Kind, session: f.Session, serial: f.Serial,
		from: *socket.Sender(i), called: socket.Called(i),
	}
}

func postLetter(queue chan<- letter, e envelope, body []byte) (isQueued bool) {
	queued := letter{envelope: e}
	queued.size = copy(queued.body[:], body)
	if queued.size < len(body) {
		return false
	}
	select {
	case queue <- queued:
		return true
	default:
		return false
	}
}

// postStray has Gone sent, but only for a request. Two frontends would otherwise answer each other
// for ever. A session with a connection learns of its end from that.
func (l *loop) postStray(i int, f *fastlane.Frame) {
	isRequest := f.Kind == fastlane.Ask || f.Kind == fastlane.Ping ||
		f.Kind == fastlane.CheckIn || f.Kind == fastlane.Lookup
	if !isRequest || f.Session&fastlane.TicketSessionBit == 0 {
		return
	}
	select {
	case l.frontend.tickets.desk.strays <- l.envelopeOf(i, f):
	default: // Its sender will ask again.
	}
}

func (l *loop) postCheckIn(s *session, i int, f *fastlane.Frame) (isQueued bool) {
	if !s.admitCheckIn(l.now, f.Serial) {
		return false
	}
	s.ticketed.CheckedIn(l.now)
	desk := l.frontend.tickets.desk
	e := l.envelopeOf(i, f)
	e.bucket = s.tenant.bucket
	own := &desk.queuedCheckIns[e.bucket]
	isQueued = own.Add(1) <= maxOwnCheckIns && postLetter(desk.checkIns, e, f.Body)
	if !isQueued {
		own.Add(-1)
	}
	return isQueued
}

// admitCheckIn takes a serial only once, since it is also the nonce of the RosterPage.
func (s *session) admitCheckIn(now time.Duration, serial uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkIns.admit(now, serial, checkInCost)
}

// run serves the queues until ctx ends. Opens have a goroutine of their own, since each session's
// first CheckIn would otherwise hold up the rest of a fleet. Each goroutine sleeps whenever it has
// emptied its queues, so that under load the loops need not wake a thread for each datagram.
func (d *ticketDesk) run(ctx context.Context) {
	var opening sync.WaitGroup
	defer opening.Wait()
	opening.Go(func() { d.serveOpens(ctx) })
	var l letter
	for {
		select {
		case l = <-d.checkIns:
			d.queuedCheckIns[l.bucket].Add(-1)
			d.checkIn(&l)
		case e := <-d.strays:
			request := fastlane.Frame{Session: e.session, Serial: e.serial}
			d.outlet().send(fastlane.GoneFor(&d.packet, request), e.called.Source(), &e.from)
		case <-ctx.Done():
			return
		}
		if len(d.checkIns)+len(d.strays) == 0 {
			time.Sleep(minRound / 2)
		}
	}
}

func (d *ticketDesk) serveOpens(ctx context.Context) {
	var l letter
	for {
		select {
		case l = <-d.opens:
			d.open(&l)
		case <-ctx.Done():
			return
		}
		if len(d.opens) == 0 {
			time.Sleep(minRound / 2)
		}
	}
}

func (d *ticketDesk) outlet() *outlet { return &d.tickets.frontend.outlet }

func (d *ticketDesk) open(l *letter) {
	t := d.tickets
	issuer := t.currentIssuer()
	if issuer == nil || !t.isOpen.Load() {
		return // Gone would have the gateway give up a ticket that may be good in a moment.
	}
	// Without TLS all gateways have one ticket, and may share an address.
	if issuer.secret != nil && d.repeats.IsRepeat(l.frame(), l.from.AddrPort(), len(d.opens)) {
		return
	}
	t.called = l.called.Source()
	answer, isOpened := t.door.Open(&d.opened, issuer.Issuer, ticketed.Open{
		Frame: l.frame(), From: l.from.AddrPort(), Nonce: fastlane.NewNonce(),
		Now: t.frontend.config.Machine.Now(), Wall: time.Now(), Offer: t.offer(issuer.cluster),
	})
	if isOpened {
		d.repeats.NoteAnswered(len(d.opens))
	} else {
		t.frontend.loops[0].counters.refused.Add(1)
	}
	if answer != nil {
		d.outlet().send(answer, t.called, &l.from)
	}
}

// checkIn answers only once it has noted the hold, since the gateway takes the page to say so.
func (d *ticketDesk) checkIn(l *letter) {
	fe := d.tickets.frontend
	s := fe.sessions.find(l.session)
	if s == nil || s.ID != l.session {
		return
	}
	now := fe.config.Machine.Now()
	place, err := fe.takeCheckIn(s, now, l.frame())
	if err != nil {
		return
	}
	fe.expectCheck(s, now)
	page := fe.roster.page(place)
	page.Revocations = d.tickets.notices.version.Load()
	page.Gateways = uint32(fe.fleet.Load())
	f := fastlane.Frame{Kind: fastlane.RosterPage, Serial: l.serial}
	f.Body = page.Append(d.packet.Body())
	d.outlet().send(s.Seal(&d.packet, f), s.answersFrom, &l.from)
}

// keepHouse sweeps the table and sends Notices, until ctx ends. Both walk all sessions, and so must
// not hold up the desk.
func (t *tickets) keepHouse(ctx context.Context) {
	ticker := time.NewTicker(countGatewaysEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			t.sweep()
		case <-t.notices.isDue:
			t.frontend.notify(false)
		case <-ctx.Done():
			return
		}
	}
}
