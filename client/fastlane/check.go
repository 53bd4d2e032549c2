package fastlane

// A caller keeps each session alive with a Check or a CheckIn every few seconds. Their answers also
// show whether an idle session still works.

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

const (
	// A session is ended once nothing at all has come during maxUnanswered Check frames.
	maxUnanswered = 4
	// While other frames or datagrams do come, the connection may only be congested, and has
	// maxRosterDelay. But a firewall may have forgotten it, and the frontend ends a session 15 s
	// after the last Check that it has heard. So another is opened beside it after stuckAfter.
	maxRosterDelay = 30 * time.Second
	stuckAfter     = 5 * time.Second
	// A connection beside a ticketed session is kept for idleConnectionTime after its last call.
	idleConnectionTime = 10 * time.Second
	// While datagrams do not get through, one Ping in asidePingEvery is also sent from a new port.
	asidePingEvery = 8
)

// checks is a session's part in that. Only the goroutine that may call Link.Check writes it, apart
// from unanswered.
type checks struct {
	// unanswered counts the Check frames that have been sent since the last Roster came, the first
	// of them at firstUnansweredAt and the last at checkedAt.
	unanswered                   atomic.Int32
	firstUnansweredAt, checkedAt time.Time
	// checkIns is the serial of the last CheckIn, and checkIn is the buffer for its body.
	checkIns uint64
	checkIn  []byte
	pages    RosterReader
	// notices is the serial of the last Notice.
	notices uint64
	// vainPings counts the Pings in a row that have found datagrams blocked.
	vainPings int
}

// Check asks for the roster, and ends a session that has stopped answering. It also sends a Ping if
// datagrams may be blocked. Call it periodically, from one goroutine at a time. A gateway's
// announcement is nil.
func (l *Link) Check(announcement []byte) {
	current := l.Session()
	if current == nil {
		return
	}
	current.check(announcement)
	if beside := l.connected.Load(); beside != nil && beside != current {
		beside.check(nil)
	}
}

// Announce is Check with a frontend's own entry, in a form that the other end can read.
func (l *Link) Announce(self Frontend) {
	if current := l.Session(); current != nil {
		current.check(AppendFrontends(nil, self.ReadableWith(current.Features)))
	}
}

// Review is for a gateway, whose Checks are seconds apart. Call it about once a second, where Check
// may be called. It repeats a CheckIn that was lost, and closes a connection that is not needed.
func (l *Link) Review() {
	current := l.Session()
	connected := l.connected.Load()
	if connected != nil {
		connected.replaceIfStuck()
	}
	if current == nil {
		return
	}
	// The session may have opened amid a fleet's start, when round trips were long.
	current.roundTrip.Store(min(current.roundTrip.Load(), int64(current.Path.shortest())))
	if current.HasConnection() {
		return
	}
	if current.unanswered.Load() > 0 && time.Since(current.checkedAt) > l.caller.MaxBackoff {
		current.check(nil)
		current.Doubt()
	} else if connected != nil && current.probedAt.Load() == nil {
		isIdle := connected.Calls == nil || connected.Calls.isIdleFor(idleConnectionTime)
		if isIdle || connected.isBroken.Load() {
			connected.End()
		}
	}
}

func (s *CallerSession) check(announcement []byte) {
	isDead := s.countCheck()
	if isDead && time.Since(s.firstUnansweredAt) >= s.link.caller.MaxSilence {
		if s.silentChecks.Load() > maxUnanswered {
			s.endFor(errSilent)
		} else {
			s.endFor(errNoRoster)
		}
		return
	}
	if !s.HasConnection() {
		s.sendSealed(s.checkFrame(nil))
		return
	}
	s.replaceIfStuck()
	s.Send(s.checkFrame(announcement))
	if !s.NeedsPing() || s.link.Session() != s {
		s.vainPings = 0
		return
	}
	s.ping()
	s.vainPings++
	if s.link.caller.Rebind != nil && s.vainPings%asidePingEvery == 1 {
		go s.pingAside()
	}
}

func (s *CallerSession) countCheck() (isDead bool) {
	s.checkedAt = time.Now()
	unanswered := s.unanswered.Add(1)
	if unanswered == 1 {
		s.firstUnansweredAt = s.checkedAt
	}
	isSilent := s.silentChecks.Add(1) > maxUnanswered
	isStuck := time.Since(s.firstUnansweredAt) > maxRosterDelay
	return unanswered > maxUnanswered && (isSilent || isStuck)
}

func (s *CallerSession) replaceIfStuck() {
	if s.unanswered.Load() > 0 && time.Since(s.firstUnansweredAt) > stuckAfter {
		s.replace()
	}
}

// pingAside finds out whether only the flow from the caller's socket is at fault.
func (s *CallerSession) pingAside() {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(s.To))
	if err != nil {
		return
	}
	defer socket.Close()
	packet := new(Packet)
	_ = socket.SetReadDeadline(time.Now().Add(s.probeWait()))
	_, _ = socket.Write(s.Seal(packet, Frame{Kind: Ping, Serial: s.pings.Add(1)}))
	n, _ := socket.Read(packet.Bytes[:])
	f, ok := Parse(packet.Bytes[:n])
	if !ok || f.Kind != Pong || !s.Session.Open(packet, &f) {
		return
	}
	time.Sleep(minProbeWait) // A frontend that has only paused answers the other Pings too.
	if s.NeedsPing() && !s.HasEnded() {
		s.link.caller.Rebind()
		s.ping()
	}
}

func (l *Link) hold() timestamp.Timestamp {
	if l.caller.Oldest == nil {
		return 0
	}
	return l.caller.Oldest(l.Addr)
}

// checkFrame returns the frame that keeps a session alive, which is a CheckIn if the frontend takes
// those. Its body is valid until the next call.
func (s *CallerSession) checkFrame(announcement []byte) Frame {
	l := s.link
	takesCheckIns := s.Features&FeatureCheckIns != 0 && l.caller.AppendReport != nil
	if s.HasConnection() && !takesCheckIns {
		return Frame{Kind: Check, Serial: uint64(l.hold()), Body: announcement}
	}
	s.checkIn = CheckInBody{Hold: l.hold(), RosterPlace: s.pages.Place()}.Append(s.checkIn[:0])
	if takesCheckIns && l.Session() == s && s.pages.Place() == 0 {
		s.checkIn = l.caller.AppendReport(s.checkIn, l)
	}
	s.checkIns++
	return Frame{Kind: CheckIn, Serial: s.checkIns, Body: s.checkIn}
}

// takePage takes an authentic RosterPage. After the last one, it makes f the whole Roster.
func (s *CallerSession) takePage(f *Frame) (isWhole bool) {
	page, ok := f.Page()
	// A page that answers none of the CheckIns since the last page is a replay, or is out of place.
	if !ok || s.checkIns-f.Serial >= uint64(s.unanswered.Load()) {
		return false
	}
	s.unanswered.Store(0)
	s.link.caller.Tickets.Heard(s.link.Addr, s.ticket, page.Revocations, s.firstUnansweredAt)
	roster, isWhole := s.pages.Take(page)
	if !isWhole {
		s.check(nil)
		return false
	}
	*f = Frame{Kind: Roster, Session: s.ID, Serial: uint64(page.Gateways), Body: roster}
	return true
}
