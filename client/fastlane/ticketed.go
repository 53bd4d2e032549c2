package fastlane

// This file has the gateway's end of the sessions that tickets open. Their datagrams usually share
// the caller's one socket. But a firewall, a NAT or an equal-cost route can break the flow from
// that port to one frontend, and another port would break the sessions with all the others. So a
// link that hears nothing also sends an Open from a socket of its own, and keeps that if it works.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerline/meridian/client/dial"
)

// maxOpenings are awaited at once. At a gateway's pace of retries they reach back for about 5 s.
const maxOpenings = 16

var (
	// ErrNoTicket has a link use a connection.
	ErrNoTicket = errors.New("there is no ticket for that frontend")

	errBounced  = fmt.Errorf("nothing listens at that UDP port: %w", syscall.ECONNREFUSED)
	errStopping = errors.New("the frontend is stopping")
)

// HeldTicket is a ticket that a gateway has. Two are the same only if their pointers are.
type HeldTicket struct {
	Ticket Ticket
	// Certificate is that of the frontend which has issued it, or nil in plaintext.
	Certificate *x509.Certificate
}

// Tickets gives the links of a gateway theirs. No method may block. Only Heard and Added are called
// from Link.Take, and so under the gateway's lock.
type Tickets interface {
	// For returns the ticket for an address. It returns neither that nor an error if one is on its
	// way, and the link then waits. With ErrNoTicket the link connects, and any other error is
	// reported as its failure. Call Link.Wake when the result changes.
	For(addr string) (*HeldTicket, error)
	// Offered says that the frontend at an address has offered tickets in a Welcome.
	Offered(addr string)
	// Refused says that an Open has got Gone, which anyone on the path can forge, or that a
	// connection to that address has shown another certificate.
	Refused(addr string, ticket *HeldTicket)
	// Heard takes the version of a frontend's revocations. The frontend has sealed it after
	// askedAt, which is zero for a Notice.
	Heard(addr string, ticket *HeldTicket, revocations uint64, askedAt time.Time)
	// Added is called before Heard, for a Notice that says what has changed.
	Added(addr string, ticket *HeldTicket, notice NoticeBody)
}

// PlainTickets are those of a gateway without TLS, which needs no first contact.
type PlainTickets struct{}

var plainTicket = &HeldTicket{Ticket: PlainTicket()}

// For returns the one ticket that all frontends without TLS take.
func (PlainTickets) For(string) (*HeldTicket, error) { return plainTicket, nil }

// Offered does nothing.
func (PlainTickets) Offered(string) {}

// Refused does nothing. The link connects, and so finds out that the frontend demands TLS.
func (PlainTickets) Refused(string, *HeldTicket) {}

// Heard does nothing, since nothing can be revoked.
func (PlainTickets) Heard(string, *HeldTicket, uint64, time.Time) {}

// Added does nothing either.
func (PlainTickets) Added(string, *HeldTicket, NoticeBody) {}

// opening is an Open that may still be answered.
type opening struct {
	*Opening
	ticket *HeldTicket
	to     netip.AddrPort
	// socket is nil if the Open has left from the caller's.
	socket *net.UDPConn
	sentAt time.Time
}

// sendOpens makes one try, from the caller's socket and perhaps from a new one. It may block to
// look a name up, whose addresses get the tries in turn.
func (l *Link) sendOpens(ticket *HeldTicket, try int, alsoAside bool) {
	ctx, cancel := context.WithTimeout(l.life, l.caller.MaxBackoff)
	defer cancel()
	to, err := dial.Resolve(ctx, l.Addr, try)
	if err != nil {
		return // The attempt to connect that follows gives the reason.
	}
	l.caller.Ping(l.newOpening(ticket, to, nil), to)
	if !alsoAside {
		return
	}
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return // The process may be out of descriptors, and has its other ways.
	}
	defer socket.Close()
	// A session that opens on this socket lifts the deadline.
	_ = socket.SetReadDeadline(time.Now().Add(l.caller.MaxBackoff))
	_, _ = socket.Write(l.newOpening(ticket, to, socket))
	packet := packets.Get().(*Packet)
	defer packets.Put(packet)
	for {
		n, err := socket.Read(packet.Bytes[:])
		if err != nil {
			if s := l.Session(); s != nil && s.socket == socket {
				s.endFor(err)
			}
			return
		}
		l.caller.Take(packet, n)
	}
}

// newOpening returns the datagram to send.
func (l *Link) newOpening(ticket *HeldTicket, to netip.AddrPort, from *net.UDPConn) []byte {
	o := NewOpening(ticket.Ticket, l.caller.wants()|FeatureTickets|FeatureCheckInErrands)
	datagram := o.Datagram()
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.openings) == maxOpenings {
		l.openings = slices.Delete(l.openings, 0, 1)
	}
	l.openings = append(l.openings, opening{o, ticket, to, from, time.Now()})
	return datagram
}

// Take takes a gateway's datagram, which has been parsed from p, and says whether it is for this
// link. If it also returns a session, f is now an authentic Answer or Roster of that session, which
// the caller must act on. Take, Check and Review must not run at the same time.
func (l *Link) Take(p *Packet, f *Frame) (_ *CallerSession, isOurs bool) {
	s := l.Session()
	if s == nil || s.ID != f.Session {
		return nil, (f.Kind == Opened || f.Kind == Gone || f.Kind == Open) && l.takeOutcome(*f)
	}
	if !s.Open(p, f) {
		s.takeHint(f.Kind)
		return nil, true
	}
	switch f.Kind {
	case Answer:
		return s, true
	case Routes:
		if s.Calls != nil {
			s.Calls.TakeRoutes(*f)
		}
	case RosterPage:
		if s.ticket != nil && s.takePage(f) {
			return s, true
		}
	case Notice:
		if s.ticket != nil {
			s.takeNotice(*f)
		}
	}
	return nil, true
}

// takeHint takes a datagram that has the session's ID, but is not sealed by the frontend. Only
// someone on the path can forge one, who could as well drop the session's datagrams.
func (s *CallerSession) takeHint(kind Kind) {
	switch {
	case s.ticket == nil: // The connection says when the frontend has gone.
	case kind == Gone:
		s.replace()
	case isCallers(kind):
		s.endFor(errBounced)
	}
}

func (s *CallerSession) takeNotice(f Frame) {
	notice, ok := f.Notice()
	if !ok || f.Serial <= s.notices {
		return
	}
	s.notices = f.Serial
	if notice.Since != 0 {
		s.link.caller.Tickets.Added(s.link.Addr, s.ticket, notice)
	}
	s.link.caller.Tickets.Heard(s.link.Addr, s.ticket, notice.Revocations, time.Time{})
	if notice.IsStopping {
		s.endFor(errStopping)
	}
}

// takeOutcome takes an Opened, a Gone or a bounced Open, and says whether it is for this link.
func (l *Link) takeOutcome(f Frame) (isOurs bool) {
	id := f.Session
	if f.Kind == Opened {
		id = f.Serial
	}
	l.mu.Lock()
	i := slices.IndexFunc(l.openings, func(o opening) bool { return o.ID() == id })
	if i < 0 {
		l.mu.Unlock()
		return false
	}
	o := l.openings[i]
	session, terms, hasOpened := o.Finish(f)
	switch {
	case hasOpened:
		// An Open from the caller's socket stays good, since the link would rather use that.
		isMoot := func(other opening) bool { return o.socket == nil || other.socket != nil }
		l.openings = slices.DeleteFunc(l.openings, isMoot)
		l.admitting++
	case f.Kind == Gone:
		l.openings = slices.Delete(l.openings, i, i+1)
		l.refused = o.ticket
	case f.Kind == Open:
		l.hasBounced = true
	}
	l.mu.Unlock()
	if !hasOpened {
		l.Wake()
		return true
	}
	if o.socket != nil {
		_ = o.socket.SetReadDeadline(time.Time{})
	}
	l.caller.lateness.note(time.Since(o.sentAt), true)
	l.caller.Tickets.Heard(l.Addr, o.ticket, terms.Revocations, o.sentAt)
	go l.admitTicketed(l.newTicketed(session, o), terms.Cluster)
	return true
}

func (l *Link) newTicketed(session *Session, o opening) *CallerSession {
	var state *tls.ConnectionState
	if cert := o.ticket.Certificate; cert != nil {
		state = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert}}
	}
	session.MustProve = MustProve(state)
	s := l.newCallerSession(session, state, time.Since(o.sentAt))
	s.To = o.to
	s.ticket = o.ticket
	s.socket = o.socket
	s.HeardDatagram()
	return s
}

func (l *Link) admitTicketed(s *CallerSession, cluster uint64) {
	// The frontend keeps a session only briefly until it has heard from it. Usually the first
	// CheckIn follows at once, but admission may take seconds.
	defer time.AfterFunc(minProbeWait, s.ping).Stop()
	s.LocalHost = l.caller.localHostFor(s.To)
	l.keeper.ticketedOpened(s, l.admit(l.life, s, cluster))
}

// localHostFor asks the kernel, once, from which address it would send to a frontend.
func (c *Caller) localHostFor(to netip.AddrPort) string {
	if known := c.localHost.Load(); known != nil {
		return *known
	}
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return ""
	}
	defer socket.Close()
	host, _, _ := net.SplitHostPort(socket.LocalAddr().String())
	c.localHost.Store(&host)
	return host
}
