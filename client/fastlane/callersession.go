package fastlane

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// minProbeWait is the least time for which a probe or an Open is awaited. A frontend answers both
// without a leader, so it need only outlast the queue in a busy frontend's socket.
const minProbeWait = 60 * time.Millisecond

var (
	errEnded = errors.New("the caller has ended the session")
	// errNoRoster is for a session that does answer, as where only large datagrams are dropped.
	errNoRoster = errors.New("its rosters do not arrive")
	errSilent   = errors.New("it has stopped answering")
)

// CallerSession is the caller's end of one session, with what it has learned about the path.
type CallerSession struct {
	*Session
	// To is where the session's datagrams are sent.
	To netip.AddrPort
	// Calls is nil unless the frontend takes them.
	Calls *Calls
	// LocalHost is the caller's own address on this session.
	LocalHost string
	// Path is used only by gateways, which guard it with their own lock.
	Path Path
	// IsRevoked is set by a gateway, under that lock, since a session takes a moment to end.
	IsRevoked bool
	// RosterAt is set by a gateway, under that lock, whenever a roster comes.
	RosterAt time.Time
	Transport

	link *Link
	// tls is nil in plaintext. In a ticketed session it has only the frontend's certificate.
	tls *tls.ConnectionState
	// ticket is nil in the session of a connection.
	ticket *HeldTicket
	// socket is the session's own, or nil if it uses the caller's.
	socket *net.UDPConn
	// roundTrip is the least that Path had at the last review.
	roundTrip atomic.Int64
	// probedAt is when Doubt sent its probe. It is nil once anything has come since.
	probedAt atomic.Pointer[time.Time]
	// isBroken says that the session should be replaced, although it may still serve meanwhile.
	isBroken atomic.Bool
	// ended is why it has, or nil.
	ended atomic.Pointer[error]
	// heldRoster is from Link.deliver, whose lock guards it.
	heldRoster *Frame
	// pings is the serial of the last Ping.
	pings atomic.Uint64
	checks
}

// newCallerSession takes the round trip that has opened the session.
func (l *Link) newCallerSession(
	session *Session, state *tls.ConnectionState, took time.Duration,
) *CallerSession {
	s := &CallerSession{Session: session, link: l, tls: state}
	s.roundTrip.Store(int64(took))
	s.Path.seed(took)
	if l.caller.Frontend == "" {
		s.minSilence = gatewaySilentAfter
	}
	s.Calls = newCalls(session)
	if s.Calls == nil {
		return s
	}
	s.Calls.tls = state
	s.Calls.link = l
	if session.Features&l.caller.wants()&FeatureLookupErrands != 0 {
		s.Calls.errands = &errands{session: s}
	}
	return s
}

// Certificate is the frontend's, or nil in plaintext.
func (s *CallerSession) Certificate() *x509.Certificate {
	if s.tls == nil || len(s.tls.PeerCertificates) == 0 {
		return nil
	}
	return s.tls.PeerCertificates[0]
}

// End ends the session in a moment, and its link then opens another.
func (s *CallerSession) End() { s.endFor(errEnded) }

// HasEnded is true from the call of End, or from the failure of the session.
func (s *CallerSession) HasEnded() bool { return s.ended.Load() != nil }

func (s *CallerSession) endFor(why error) {
	if !s.ended.CompareAndSwap(nil, &why) {
		return
	}
	if s.Calls != nil {
		s.Calls.end()
	}
	if s.HasConnection() {
		s.Session.End()
		return
	}
	s.sendSealed(Frame{Kind: Goodbye})
	if s.socket != nil {
		go s.socket.Close() // Its reader may be this goroutine.
	}
	s.link.Wake()
}

// SendDatagram sends what Seal has returned. It may be lost.
func (s *CallerSession) SendDatagram(datagram []byte) {
	if s.socket != nil {
		_, _ = s.socket.Write(datagram)
	} else if send := s.link.caller.Ping; send != nil {
		send(datagram, s.To)
	}
}

var packets = sync.Pool{New: func() any { return new(Packet) }}

func (s *CallerSession) sendSealed(f Frame) {
	packet := packets.Get().(*Packet)
	defer packets.Put(packet)
	s.SendDatagram(s.Seal(packet, f))
}

func (s *CallerSession) ping() { s.sendSealed(Frame{Kind: Ping, Serial: s.pings.Add(1)}) }

// Doubt says that the session has been silent for too long. A frontend is also silent while it has
// no leader, so the link first sends a probe, and seeks another way only if nothing at all comes.
func (s *CallerSession) Doubt() {
	if s.probedAt.Load() != nil {
		return
	}
	now := time.Now()
	s.probedAt.Store(&now)
	s.link.caller.lateness.note(0, !s.HasConnection())
	s.probe()
	s.link.wakeBy(now.Add(s.probeWait()))
}

func (s *CallerSession) probeWait() time.Duration {
	wait := max(minProbeWait, min(2*time.Duration(s.roundTrip.Load()), s.link.caller.MaxBackoff))
	if s.HasConnection() {
		wait *= 3 // Its probe waits behind the Asks that the frontend is pacing.
	}
	return s.link.caller.lateness.stretch(wait)
}

// probe sends a request that the frontend answers by itself.
func (s *CallerSession) probe() {
	if s.HasConnection() {
		s.Send(Frame{Kind: Check, Serial: uint64(s.link.hold())})
	} else {
		s.ping()
	}
}

func (s *CallerSession) clearDoubt() {
	if probedAt := s.probedAt.Load(); probedAt != nil {
		s.probedAt.Store(nil)
		s.link.caller.lateness.note(time.Since(*probedAt), !s.HasConnection())
	}
}

// replace has the link open another session beside this one.
func (s *CallerSession) replace() {
	if !s.isBroken.Swap(true) {
		s.link.Wake()
	}
}

// Open is like Session.Open, and also notes that datagrams get through. It refuses the caller's own
// requests, which may come back to it.
func (s *CallerSession) Open(p *Packet, f *Frame) bool {
	if isCallers(f.Kind) || f.Kind == Gone || !s.Session.Open(p, f) {
		return false
	}
	s.HeardDatagram()
	s.clearDoubt()
	return true
}

// isCallers says whether only a caller sends such datagrams. One comes back to it inside an ICMP
// error, or if the caller's socket has the number of a local port that carries only TCP.
func isCallers(kind Kind) bool {
	switch kind {
	case Ping, Ask, Poll, Lookup, CheckIn, Open, Goodbye:
		return true
	}
	return false
}
