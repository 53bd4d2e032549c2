package frontend

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/ticketed"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

const (
	// maxSessions is a power of two. Beyond it, callers are turned away and try another frontend.
	maxSessions = 1 << 18
	// A session ends after idleTime without a Check frame. Callers send one every few seconds.
	idleTime = 15 * time.Second
	// Each open session adds idleTimePerSession. If congestion ended those of a large fleet, their
	// handshakes would keep it congested. A member is checked seldom, so it allows twice that.
	idleTimePerSession = 3 * time.Millisecond

	// Each session has a rate limit (GCRA, a form of token bucket). These costs allow it 250,000
	// messages, 100,000 calls or 100 Check frames a second, and it may run maxDebt ahead of that.
	// Further datagrams are dropped, and its connection is read no faster. They are limits against
	// abuse, far above what an honest caller sends. share.go has the limits on all the sessions of
	// an identity together.
	messageCost = 4 * time.Microsecond
	callCost    = 6 * time.Microsecond
	checkCost   = 10 * time.Millisecond
	maxDebt     = 50 * time.Millisecond
	// A session may run earlyIntervals ahead of the pacing interval, which leaves room for retries
	// and hedges.
	earlyIntervals = 4
)

// session is the frontend's end of a session with a gateway, or with one loop of another frontend.
type session struct {
	*fastlane.Session
	// ticketed is nil unless a ticket has opened the session, which then has no connection.
	ticketed *ticketed.Session
	loop     *loop
	tenant   *tenant
	revoked  *atomic.Bool
	// answersFrom is the address that the caller has dialled, from which its datagrams must come.
	answersFrom udp.Source
	// calls is nil unless the caller may make any.
	calls *calls
	// lookups is nil unless the caller may send any.
	lookups *lookups
	// errands is nil unless the caller may send Lookups as datagrams.
	errands *errands
	// feed is nil unless the caller may use the route feed.
	feed *feedRequests
	// frontend is the caller's address if the caller is a frontend, which may poll. For a gateway
	// it is empty.
	frontend string
	// isCertified says that the caller's certificate names the host of that address.
	isCertified bool
	// fromMember says that the caller is a member, which may send Raft's messages.
	fromMember bool
	// mayBeGateway is false for a relay or a storage node, whose silence must cause no handover.
	mayBeGateway bool
	// source is the caller's certificate and host, and checkDueAt is when it should next check in.
	source     string
	checkDueAt atomic.Int64
	// selfReport is nil until a gateway has sent one.
	selfReport atomic.Pointer[keptReport]

	mu sync.Mutex
	// messages are Asks, Polls and Detours.
	messages, checkIns serials
	// Reports on links have serials and a rate limit of their own.
	reportReplays    fastlane.ReplayWindow
	reportsPaidUntil time.Duration
	// pacedUntil is when the session would have sent all its batches, had it kept to its intervals.
	pacedUntil atomic.Int64
}

// serials guards one sequence of a session's datagrams against replays and floods.
type serials struct {
	replays fastlane.ReplayWindow
	// paidUntil is when the rate limit will have allowed all that have been admitted.
	paidUntil time.Duration
}

func (s *serials) admit(now time.Duration, serial uint64, cost time.Duration) bool {
	isFresh := s.replays.Fresh(serial)
	if !isFresh || s.paidUntil-now > maxDebt {
		return false
	}
	s.paidUntil = max(s.paidUntil, now) + cost
	return true
}

// check decodes an Ask, a Poll or a Detour. Only a frontend may send the last two.
func (s *session) check(f fastlane.Frame) (fastlane.Request, error) {
	request, ok := f.Request()
	isPoll := f.Kind == fastlane.Poll || f.Kind == fastlane.Detour
	isAllowed := f.Kind == fastlane.Ask || (isPoll && s.frontend != "")
	switch {
	case !ok || !isAllowed:
		return request, fmt.Errorf("unexpected frame of kind %d with %d bytes", f.Kind, len(f.Body))
	case f.Kind == fastlane.Ask:
		return request, CheckCount(request.Count)
	}
	return request, nil
}

// CheckCount says whether a client may ask for this many timestamps at once.
func CheckCount(count uint32) error {
	if count == 0 || count > timestamp.MaxCount {
		return fmt.Errorf("a count of %d timestamps is out of range: ask for 1 to %d",
			count, timestamp.MaxCount)
	}
	return nil
}

// admit refuses a replayed datagram, a message under a revoked certificate, and one beyond its
// session's rate or its identity's share.
func (s *session) admit(now time.Duration, f fastlane.Frame, count uint32, datagram bool) bool {
	if s.revoked.Load() || (datagram && !s.admitDatagram(now, f.Serial)) {
		return false
	}
	return f.Kind != fastlane.Ask || s.tenant.take(now, count) == 0
}

func (s *session) admitDatagram(now time.Duration, serial uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.messages.admit(now, serial, messageCost)
}

// isLive is false for a session that has not proved its address, or has ended.
func (s *session) isLive() bool { return s.ticketed == nil || s.ticketed.IsLive() }

func mayBeGateway(caller trust.Caller) bool {
	return caller.Is(trust.Gateway, trust.Admin, trust.Member)
}

// aheadBy charges an Ask to the session's pacing account (GCRA), and says how far beyond
// earlyIntervals it has run ahead. Loops that race here may lose a charge, which does no harm.
//
// A full batch costs less than an interval, but may run as far ahead as any other.
func (s *session) aheadBy(now time.Duration, p *pacer, count uint32) time.Duration {
	gap := p.leastGap(s, count)
	if gap == 0 {
		return 0
	}
	interval := p.intervalFor(s.tenant)
	debt := max(time.Duration(s.pacedUntil.Load())-now, 0)
	// Each Ask is charged only seven eighths of its gap, so that an obedient gateway slowly
	// pays off its retries.
	charged := min(debt+gap-gap/8, (2*earlyIntervals+1)*interval)
	s.pacedUntil.Store(int64(now + charged))
	return debt - earlyIntervals*interval
}

// answerPoll returns the body of this member's reply to another frontend's poll, or nil if it sends
// none. The poll must have arrived before now.
func (fe *Frontend) answerPoll(
	s *session, now time.Duration, serial uint64, count uint32, claims, body []byte,
) []byte {
	if fe.config.Member == nil || !fe.config.Machine.Hears(s.frontend) {
		return nil
	}
	state := fe.config.Member.ServingState()
	_, grants := state.Grants()
	if !grants && fe.watch.StartCheck(now) {
		fe.probeLeader()
	}
	if grants && !s.tenant.mayPoll(now, count, 1) {
		s.loop.counters.refused.Add(1)
		return nil
	}
	if state.ExpectsLease {
		fe.kept.keep(keptPoll{s, serial, count, claims})
	}
	reply := state.ReplyToPoll(now, count)
	body = fe.appendReply(body, proof.Polled, &reply, claims)
	return appendLeaderClock(body, &reply)
}

// Serve takes sessions from the listener for fastlane.Magic, until that is closed. From now on,
// tickets open sessions too.
func (fe *Frontend) Serve(listener net.Listener) {
	fe.tickets.isOpen.Store(true)
	port.Accept(listener, fe.serveSession)
}

var errNoCluster = errors.New("it does not know its cluster yet: wait, or run `meridian init`")

func isInNoAddress(c rune) bool { return c == ' ' || !unicode.IsPrint(c) }

func (fe *Frontend) serveSession(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(idleTime))
	lane, frontend, err := fastlane.Accept(conn)
	s := &session{Session: lane, frontend: reachable(frontend, conn), loop: fe.pickLoop()}
	caller := trust.CallerOf(conn)
	s.fromMember = frontend != "" && caller.Is(trust.Member)
	s.mayBeGateway = mayBeGateway(caller)
	if cert := trust.CertificateOf(conn); cert != nil && s.frontend != "" {
		host, _, _ := net.SplitHostPort(s.frontend)
		s.isCertified = cert.VerifyHostname(host) == nil
	}
	owner := trust.OwnerOf(caller, conn.RemoteAddr())
	if owner.Role == "" && s.frontend != "" {
		owner.Host = s.frontend // Without TLS, this tells the frontends on one machine apart.
	}
	s.source = sourceOf(owner, conn)
	s.checkDueAt.Store(int64(fe.config.Machine.Now()))
	s.answersFrom = udp.SourceFor(fe.config.Listen, conn.LocalAddr())
	s.revoked = port.Revoked(conn)
	s.tenant = fe.tenants.join(owner)
	defer s.tenant.leave()
	switch cluster := fe.Cluster(); {
	case err != nil:
		// The handshake failed. The caller is told why below.
	case frontend != "" && !caller.Is(trust.Member, trust.Relay):
		err = fmt.Errorf("%s may not act as a frontend: that takes the role relay", caller)
	case strings.ContainsFunc(frontend, isInNoAddress):
		err = fmt.Errorf("%.80q is not an address: correct --advertise", frontend)
	case frontend != "" && !s.WantsLeaderClock:
		// It would not notice a leader that was put back with its memory.
		err = fmt.Errorf("%s %w", frontend, quorum.ErrTooOld)
	case cluster == 0:
		err = errNoCluster
	default:
		s.Features |= fastlane.FeaturePacing | fastlane.FeatureDetours
		if fe.config.Identity != nil {
			s.Features |= fastlane.FeatureProofs
		}
		if s.WantsLeaderClock {
			s.Features |= fastlane.FeatureLeaderClock
		}
		if s.WantsAddresses {
			s.Addresses = fe.otherAddresses()
		}
		if s.WantsFounding {
			s.Founding = fe.Founding()
		}
		if s.WantsZones {
			s.Features |= fastlane.FeatureZones
		}
		if s.WantsCheckIns && s.frontend == "" {
			s.Features |= fastlane.FeatureCheckIns
		}
		if s.WantsLingering {
			s.Features |= fastlane.FeatureLingering
		}
		if s.frontend == "" {
			s.Features |= fastlane.FeatureTickets
			s.Charge = func(bytes int) { port.ChargeAnswer(conn, bytes) }
		}
		if s.WantsCalls && fe.handler != nil {
			s.Features |= fastlane.FeatureCalls
			life, stop := context.WithCancel(port.ConnContext(context.Background(), conn))
			defer stop()
			s.calls = &calls{handler: fe.handler, session: s, conn: conn, life: life}
			s.calls.open = map[uint64]openCall{}
		}
		if s.calls != nil && fe.lookups != nil {
			s.Features |= fe.lookupFeature()
			s.lookups = &lookups{lookupService: fe.lookups, session: lane, owner: owner}
			defer s.cancelLookups(func(uint64) bool { return true })
		}
		if s.lookups != nil && s.WantsErrands && fe.config.Member != nil {
			s.Features |= fastlane.FeatureLookupErrands
			s.errands = fe.errands.join(s, fe.lookups, hostOf(conn))
		}
		if s.calls != nil && fe.serveFeed != nil {
			s.Features |= fastlane.FeatureFeed
			s.feed = &feedRequests{serve: fe.serveFeed, session: lane, owner: owner}
			defer s.feed.cancel(func(uint64) bool { return true })
		}
		if !fe.sessions.add(s) {
			err = fmt.Errorf("it has %d sessions: start relays to take some gateways", maxSessions)
			break
		}
		defer fe.sessions.remove(s)
		defer fe.roster.forget(s)
		s.Welcome(cluster)
		fe.awaitCheck(s, conn, fe.config.Machine.Now())
		s.Send(fe.rosterFor(s))
		err = fe.readSession(s, conn)
	}
	if !errors.As(err, new(net.Error)) {
		s.Refuse(err)
	}
}

// awaitCheck gives a session the time until its next Check frame.
func (fe *Frontend) awaitCheck(s *session, conn net.Conn, now time.Duration) {
	fe.expectCheck(s, now)
	grace := time.Duration(max(fe.sessions.count.Load(), 2*fe.fleet.Load())) * idleTimePerSession
	_ = conn.SetDeadline(time.Now().Add(idleTime + grace))
}

func (fe *Frontend) expectCheck(s *session, now time.Duration) {
	s.checkDueAt.Store(int64(now + gateway.Fleet(fe.fleet.Load()).CheckGap()))
}

// rosterFor returns a Roster frame. A member's has the size of the fleet in its serial.
func (fe *Frontend) rosterFor(s *session) fastlane.Frame {
	return fastlane.Frame{
		Kind: fastlane.Roster, Serial: uint64(fe.fleet.Load()), Body: fe.roster.encoded(s.Features),
	}
}

// readSession serves the frames that come over a session's connection, until that fails.
func (fe *Frontend) readSession(s *session, conn net.Conn) error {
	var scratch [fastlane.MaxDatagram]byte
	var paidUntil time.Duration
	for {
		f, err := s.Read()
		if err != nil {
			return err
		}
		if debt := paidUntil - udp.Elapsed(); debt > maxDebt {
			time.Sleep(debt - maxDebt/2)
		}
		paidUntil = max(paidUntil, udp.Elapsed()) + messageCost
		now := fe.config.Machine.Now()
		if f.Kind == fastlane.Report && s.frontend != "" {
			fe.takeReport(s, now, f)
			continue
		}
		if f.Kind == fastlane.Lookup && s.lookups != nil {
			paidUntil += lookupCost
			s.lookups.take(f, udp.Addr{})
			continue
		}
		if f.Kind == fastlane.Feed && s.feed != nil {
			paidUntil += callCost
			s.feed.take(f)
			continue
		}
		if f.Kind == fastlane.Cancel && s.feed != nil {
			s.feed.cancel(func(serial uint64) bool { return serial == f.Serial })
		}
		if (f.Kind == fastlane.Call || f.Kind == fastlane.Cancel) && s.calls != nil {
			paidUntil += callCost
			if err := s.calls.take(f); err != nil {
				return err
			}
			continue
		}
		if f.Kind == fastlane.CheckIn && s.Features&fastlane.FeatureCheckIns != 0 {
			if _, err := fe.takeCheckIn(s, now, f); err != nil {
				return err
			}
			paidUntil += checkCost
			fe.awaitCheck(s, conn, now)
			s.SendInline(fe.rosterFor(s))
			continue
		}
		if f.Kind == fastlane.Check {
			frontends, _ := fastlane.ParseFrontends(nil, f.Body)
			isAnnouncement := s.frontend != "" && len(frontends) == 1
			fe.holds.note(s, isAnnouncement && frontends[0].Flags&fastlane.IsMember == 0, f.Serial)
			paidUntil += checkCost
			fe.awaitCheck(s, conn, now)
			if isAnnouncement && fe.config.Machine.Hears(s.frontend) {
				fe.noteAnnouncement(s, frontends[0], now)
			}
			reply := fastlane.Frame{Kind: fastlane.Roster}
			if s.frontend == "" || len(f.Body) > 0 {
				reply = fe.rosterFor(s)
			}
			s.SendInline(reply)
			continue
		}
		request, err := s.check(f)
		request.Claims = slices.Clone(request.Claims) // They may outlive the frame.
		count := request.Count
		switch {
		case err != nil:
			return err
		case !s.admit(now, f, count, false):
			s.loop.counters.refused.Add(1)
		case f.Kind == fastlane.Ask:
			time.Sleep(s.aheadBy(now, &fe.pacer, count))
			s.handOff(requester{session: s, serial: f.Serial, arrivedAt: now}, request)
		case f.Kind == fastlane.Detour:
			who := requester{session: s, serial: f.Serial}
			detour := event{kind: f.Kind, requester: who, count: count, claims: request.Claims}
			fe.loops[len(fe.loops)-1].inbox.post(detour)
		default:
			body := fe.answerPoll(s, now, f.Serial, count, request.Claims, scratch[:0])
			if body != nil {
				s.Send(fastlane.Frame{Kind: fastlane.PollReply, Serial: f.Serial, Body: body})
			}
		}
	}
}

// handOff passes an Ask from the session's connection to its loop.
func (s *session) handOff(who requester, request fastlane.Request) {
	who.paced = request.Paced
	s.tenant.awaitRoom()
	s.tenant.handedOff.Add(1)
	posted := s.loop.inbox.post(event{
		requester: who, count: request.Count, delay: request.Delay, claims: request.Claims,
	})
	if !posted {
		s.tenant.handedOff.Add(-1)
	}
}

// reachable completes the address of a frontend that listens on all interfaces with the one that it
// called from.
func reachable(addr string, conn net.Conn) string {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || (host != "" && !net.ParseIP(host).IsUnspecified()) {
		return addr
	}
	host, _, _ = net.SplitHostPort(conn.RemoteAddr().String())
	return net.JoinHostPort(host, port)
}
