package frontend

import (
	"fmt"
	"net"
	"net/netip"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
	"github.com/ledgerline/meridian/internal/tso/ticketed"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

// ticketRig is a real frontend under TLS, and a gateway that a test plays by hand.
type ticketRig struct {
	t         *testing.T
	authority trusttest.Authority
	fe        *Frontend
	to        netip.AddrPort
	gateway   *trust.Identity
	socket    *net.UDPConn
	packet    fastlane.Packet
	serial    uint64
	lastNonce fastlane.Nonce
}

// newTicketRig listens on one address, and is called at 127.0.0.2 if that is a wildcard.
func newTicketRig(t *testing.T, listen string) *ticketRig {
	r := &ticketRig{t: t, authority: trusttest.New(t), socket: listenUDP(t, "127.0.0.1")}
	r.gateway = r.authority.Identity(trust.Gateway, "payments")
	id := r.authority.Identity(trust.Member, "m1")
	var err error
	for try := 0; r.fe == nil; try++ {
		if try == 10 {
			t.Fatal(err)
		}
		free := listenUDP(t, listen)
		addr := net.TCPAddrFromAddrPort(free.LocalAddr().(*net.UDPAddr).AddrPort())
		free.Close()
		addr.IP = net.ParseIP(listen)
		r.fe, err = Open(Config{
			Machine: machine.Real(), Identity: id, Member: idleMember{}, Hold: time.Second,
			Listen: addr, Addr: "m1:1",
		})
		r.to = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), uint16(addr.Port))
	}
	t.Cleanup(r.fe.Close)
	r.fe.TakeLookups(nil, func(l *Lookup) {
		l.Answer(fastlane.BeginLookupAnswer(nil, fastlane.LookupFailed))
	})
	r.fe.tickets.isOpen.Store(true)
	return r
}

func (r *ticketRig) ticket() fastlane.Ticket {
	r.t.Helper()
	ticket, _, err := r.fe.Issue(r.gateway.Certificate(), r.gateway.Expiry().At)
	if err != nil {
		r.t.Fatal(err)
	}
	return ticket
}

func (r *ticketRig) send(datagram []byte) { _, _ = r.socket.WriteToUDPAddrPort(datagram, r.to) }

// expect reads the next datagram, which must be of a kind, and opens it if there is a session.
func (r *ticketRig) expect(when string, kind fastlane.Kind, s *fastlane.Session) fastlane.Frame {
	r.t.Helper()
	_ = r.socket.SetReadDeadline(time.Now().Add(20 * time.Second))
	n, from, err := r.socket.ReadFromUDPAddrPort(r.packet.Bytes[:])
	f, _ := fastlane.Parse(r.packet.Bytes[:n])
	if err != nil || f.Kind != kind || from != r.to || (s != nil && !s.Open(&r.packet, &f)) {
		r.t.Fatalf("%s: got kind %d from %v, and not %d: %v", when, f.Kind, from, kind, err)
	}
	return f
}

func (r *ticketRig) open() *fastlane.Session {
	r.t.Helper()
	opening := fastlane.NewOpening(r.ticket(), fastlane.FeatureLingering)
	r.send(opening.Datagram())
	opened := r.expect("after an Open", fastlane.Opened, nil)
	if fastlane.Nonce(opened.Body) == r.lastNonce {
		r.t.Fatal("the frontend has drawn no nonce")
	}
	r.lastNonce = fastlane.Nonce(opened.Body)
	s, terms, ok := opening.Finish(opened)
	if !ok || terms.Cluster != 1 || terms.Revocations != r.fe.tickets.notices.version.Load() {
		r.t.Fatalf("opened with %+v, %v", terms, ok)
	}
	return s
}

// request sends a frame with the next serial, and returns the datagram.
func (r *ticketRig) request(s *fastlane.Session, kind fastlane.Kind, body []byte) []byte {
	r.serial++
	f := fastlane.Frame{Kind: kind, Serial: r.serial, Body: body}
	datagram := s.Seal(new(fastlane.Packet), f)
	r.send(datagram)
	return datagram
}

// checkIn fails if any other answer comes first. So it shows that earlier CheckIns were dropped.
func (r *ticketRig) checkIn(when string, s *fastlane.Session, body fastlane.CheckInBody) []byte {
	r.t.Helper()
	datagram := r.request(s, fastlane.CheckIn, body.Append(nil))
	if f := r.expect(when, fastlane.RosterPage, s); f.Serial != r.serial {
		r.t.Fatalf("%s: the serial %d was answered", when, f.Serial)
	}
	return datagram
}

func (r *ticketRig) expectCounts(when string, sessions int64, reports int) {
	r.t.Helper()
	stats := r.fe.Stats()
	heard := int64(r.fe.sessions.countGateways(r.fe.config.Machine.Now()).Heard)
	if stats.Sessions != sessions || stats.Ticketed != sessions || heard != min(sessions, 1) {
		r.t.Errorf("%s: %+v, and %d hosts", when, stats, heard)
	}
	if got := r.fe.GatewayReports(); len(got) != reports {
		r.t.Errorf("%s: the reports are %+v", when, got)
	}
}

func TestATicketsSessionCountsLikeAConnections(t *testing.T) {
	r := newTicketRig(t, "127.0.0.2")
	s := r.open()
	r.expectCounts("before its address is proved", 0, 0)

	const hold = timestamp.Timestamp(77)
	first := r.checkIn("at first", s, fastlane.CheckInBody{Hold: hold, Report: reportOf("ann")})
	if got := r.fe.OldestHold(time.Minute); got.Timestamp != hold ||
		got.Holder != "gateway payments at 127.0.0.1" {
		t.Errorf("a CheckIn was answered, but the hold is %+v", got)
	}
	r.send(first)
	r.checkIn("after a replayed CheckIn", s, fastlane.CheckInBody{RosterPlace: 9})
	r.expectCounts("after asking for a further page", 1, 1)
	r.request(s, fastlane.Ping, nil)
	r.expect("after a Ping", fastlane.Pong, s)
	r.request(s, fastlane.Lookup, fastlane.AppendKey(nil, []byte("k")))
	r.expect("after a Lookup", fastlane.Routes, s)

	r.socket = listenUDP(t, "127.0.0.1") // A NAT has rebound.
	r.request(s, fastlane.Ping, nil)
	r.expect("from another port", fastlane.Gone, nil)
	r.send(s.Farewell(new(fastlane.Packet)))
	next := r.open()
	r.checkIn("in a new session", next, fastlane.CheckInBody{})
	for r.fe.sessions.find(s.ID) != nil {
		time.Sleep(10 * time.Millisecond)
	}
	r.expectCounts("after a Goodbye", 1, 0)
	if r.fe.OldestHold(time.Minute).Timestamp != hold {
		t.Error("the hold has ended with its session")
	}
}

func TestGoneAnswersOnlyTheRequestsOfTicketsSessions(t *testing.T) {
	r := newTicketRig(t, "127.0.0.2")
	unknown := &fastlane.Session{ID: fastlane.TicketSessionBit | 5}
	r.request(unknown, fastlane.Gone, nil)
	r.request(&fastlane.Session{ID: 5}, fastlane.Ask, nil)
	r.request(unknown, fastlane.Ask, nil)
	if f := r.expect("for a stray", fastlane.Gone, nil); f.Serial != r.serial {
		t.Errorf("Gone has answered datagram %d", f.Serial)
	}
	r.send(fastlane.NewOpening(fastlane.PlainTicket(), 0).Datagram())
	r.expect("for a plain ticket under TLS", fastlane.Gone, nil)
}

func TestATicketsSessionIsAnsweredFromTheAddressThatItCalled(t *testing.T) {
	for _, wildcard := range []string{"0.0.0.0", "::"} {
		r := newTicketRig(t, wildcard)
		s := r.open()
		r.checkIn(wildcard, s, fastlane.CheckInBody{})
		r.request(s, fastlane.Ping, nil)
		r.expect(wildcard, fastlane.Pong, s)
		r.request(&fastlane.Session{ID: fastlane.TicketSessionBit}, fastlane.Ping, nil)
		r.expect(wildcard, fastlane.Gone, nil)
	}
}

func TestATicketEndsWithEitherCertificate(t *testing.T) {
	for _, whose := range []string{"gateway's", "frontend's", "suspended"} {
		r := newTicketRig(t, "127.0.0.2")
		ticket := r.ticket()
		s := r.open()
		r.checkIn("at first", s, fastlane.CheckInBody{})
		id := r.fe.config.Identity
		switch whose {
		case "gateway's":
			id.Revoke("gateway/payments")
		case "frontend's":
			id.Revoke(trust.RevocationsOf(id.Certificate())[0])
		default:
			id.Suspend(trust.RevocationsOf(r.gateway.Certificate())[1:2])
		}
		r.request(s, fastlane.Ping, nil)
		r.expect("a revoked session", fastlane.Gone, nil)
		r.send(fastlane.NewOpening(ticket, 0).Datagram())
		r.expect("a revoked ticket", fastlane.Gone, nil)
		if whose == "suspended" {
			id.Suspend(nil)
			r.checkIn("after a suspension", r.open(), fastlane.CheckInBody{})
		}
	}
}

func TestATicketIsIssuedOnlyToThoseWhoMayConnect(t *testing.T) {
	r := newTicketRig(t, "127.0.0.2")
	far := time.Now().AddDate(9, 0, 0)
	observer := r.authority.Identity(trust.Observer, "grafana").Certificate()
	if _, _, err := r.fe.Issue(observer, far); err == nil {
		t.Error("an observer has a ticket")
	}
	soon := time.Now().Add(time.Minute).Truncate(time.Second)
	r.fe.config.Identity.Secret().Ends = soon
	if ticket, _, _ := r.fe.Issue(r.gateway.Certificate(), far); !ticket.Ends.Equal(soon) {
		t.Errorf("a ticket outlasts the frontend's certificate, until %v", ticket.Ends)
	}
	r.fe.config.Identity.Revoke("gateway/payments")
	if _, _, err := r.fe.Issue(r.gateway.Certificate(), far); err == nil {
		t.Error("a revoked gateway has a ticket")
	}
}

func TestNoticesReachOnlyProvedAddresses(t *testing.T) {
	r := newTicketRig(t, "127.0.0.2")
	r.fe.SetRevocations(4, nil, false)
	r.open() // A Notice for this one would come first, and would not open.
	s := r.open()
	r.checkIn("at first", s, fastlane.CheckInBody{})
	r.fe.SetRevocations(5, []string{"relay/r1"}, false)
	first := r.expect("after a revocation", fastlane.Notice, s)
	want := fastlane.NoticeBody{Revocations: 5, Since: 4, Added: []string{"relay/r1"}}
	if notice, _ := first.Notice(); !reflect.DeepEqual(notice, want) {
		t.Errorf("after a revocation: %+v", notice)
	}
	r.fe.Dismiss()
	second := r.expect("on stopping", fastlane.Notice, s)
	if notice, _ := second.Notice(); !notice.IsStopping || second.Serial <= first.Serial {
		t.Errorf("on stopping: %+v, with the serial %d", notice, second.Serial)
	}
}

func TestNoticesThatAreMergedHideNoChange(t *testing.T) {
	// A letter is an added entry, a plus a renewal, and a dash a change of something else.
	for _, c := range []struct {
		fleet         int64
		changes, want string
	}{
		{1, "a b", "1 0s [a b]"}, {1, "a -", "0 0s []"}, {1, "- a", "0 0s []"},
		{1, "a+", "0 0s []"}, {10_000, "+ a", "1 32s [a]"}, {10_000, "+ -", "0 0s []"},
	} {
		fe := &Frontend{tickets: new(tickets)}
		fe.fleet.Store(c.fleet)
		fe.SetRevocations(1, nil, false)
		for i, change := range strings.Fields(c.changes) {
			added := strings.Fields(strings.Trim(change, "+-"))
			fe.SetRevocations(uint64(i+2), added, strings.HasSuffix(change, "+"))
		}
		body := fe.tickets.notices.take()
		if got := fmt.Sprint(body.Since, body.ApplyWithin, body.Added); got != c.want {
			t.Errorf("the changes %q are merged into %s", c.changes, got)
		}
		if body.ApplyWithin > fe.RenewalTime() {
			t.Errorf("a member would change its secret after %v", fe.RenewalTime())
		}
	}
}

// fill opens and proves sessions without sockets, and returns how many it got.
func (r *ticketRig) fill(count int) (opened int) {
	ticket := r.ticket()
	t := r.fe.tickets
	now := r.fe.config.Machine.Now()
	for range count {
		open, _ := fastlane.Parse(fastlane.NewOpening(ticket, 0).Datagram())
		answer, isOpened := t.door.Open(&r.packet, t.currentIssuer().Issuer, ticketed.Open{
			Frame: open, From: r.to, Now: now, Wall: time.Now(), Nonce: fastlane.NewNonce(),
		})
		if f, _ := fastlane.Parse(answer); isOpened {
			r.fe.sessions.find(f.Session).ticketed.Take(now, fastlane.Ping, r.to)
			opened++
		}
	}
	return opened
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestTicketsSessionsFitTheirPrice(t *testing.T) {
	const count = 10_000
	r := newTicketRig(t, "127.0.0.2")
	before := heapBytes()
	opened := r.fill(count)
	each := (heapBytes() - before) / count
	t.Logf("a session takes %d bytes", each)
	if opened != count || each > ticketSessionBytes {
		t.Errorf("%d sessions take %d bytes each", opened, each)
	}
	r.fe.tickets.door.Sweep(r.fe.config.Machine.Now()+time.Minute, idleTime)
	r.expectCounts("after a silence", 0, 0)
}

func TestALoopAllocatesNothingForTickets(t *testing.T) {
	r := newTicketRig(t, "127.0.0.2")
	s := r.open()
	r.checkIn("at first", s, fastlane.CheckInBody{})
	own := r.fe.sessions.find(s.ID)
	// This loop does not run, and its desk has nobody to empty it.
	fe := &Frontend{tickets: &tickets{desk: newTicketDesk(nil)}}
	fe.sessions.slots[s.ID%maxSessions].Store(own)
	l := &loop{frontend: fe, requestSocket: new(udp.Socket)}
	*l.requestSocket.Sender(0) = l.requestSocket.AddrOf(own.ticketed.Addr)
	open := fastlane.NewOpening(r.ticket(), 0).Datagram()
	post := func(kind fastlane.Kind, from *fastlane.Session) {
		r.serial++
		l.now += checkInCost
		f, _ := fastlane.Parse(from.Seal(&r.packet, fastlane.Frame{Kind: kind, Serial: r.serial}))
		l.authenticate(0, &r.packet, &f)
	}
	l.now = r.fe.config.Machine.Now()
	stray := &fastlane.Session{ID: fastlane.TicketSessionBit}
	made := testing.AllocsPerRun(2*maxQueuedOpens, func() {
		f, _ := fastlane.Parse(open)
		l.authenticate(0, &r.packet, &f)
		post(fastlane.CheckIn, s)
		post(fastlane.Ask, stray)
	})
	desk := fe.tickets.desk
	if made > 0 || len(desk.opens) != maxQueuedOpens || len(desk.strays) != maxQueuedStrays {
		t.Errorf("%v allocations, %d Opens and %d strays", made, len(desk.opens), len(desk.strays))
	}
	if len(desk.checkIns) != maxOwnCheckIns {
		t.Errorf("one identity has queued %d CheckIns", len(desk.checkIns))
	}
}

func TestARelaysRoutesAreWholeOrAbsent(t *testing.T) {
	begun := fastlane.BeginLookupAnswer(nil, fastlane.LookupAnswered)
	const fits = fastlane.MaxDatagramBody - 3
	for size, want := range map[int]int{16: 16, fits: fits, fits + 1: 0} {
		body := appendTaggedRoutes(nil, 0, append(begun, make([]byte, size)...))
		if len(body) != 3+want {
			t.Errorf("of %d bytes, %d are sent", size, len(body)-3)
		}
	}
}

func TestMutantsOfTheFrontendsTicketsAreCaught(t *testing.T) {
	const dir = "internal/tso/frontend/"
	const host = dir + "tickets.go"
	const desk = dir + "ticketdesk.go"
	for _, m := range []struct{ test, file, old, new, says string }{
		{"TestATicketsSessionCounts", desk, "!s.admitCheckIn(l.now, f.Serial)", "false",
			"after a replayed CheckIn"},
		{"TestATicketsSessionCounts", dir + "checkin.go", "checkIn.RosterPlace == 0", "true",
			"a further page"},
		{"TestATicketsSessionCounts", dir + "report.go", " || !s.isLive()", "",
			"before its address is proved"},
		{"TestNoticesReach", desk, " Nonce: fastlane.NewNonce(),", "", "drawn no nonce"},
		{"TestGoneAnswers", desk, "!isRequest ||", "(!isRequest && false) ||", "datagram 1"},
		{"TestGoneAnswers", desk, "f.Session&fastlane.TicketSessionBit == 0", "false",
			"datagram 2"},
		{"TestATicketsSessionIsAnswered", desk, "t.called = l.called.Source()", "",
			"from 127.0.0.1"},
		{"TestATicketEnds", host, "fe.config.Identity.OnRefusal(t.door.ReviewRevocations)", "",
			"a revoked session"},
		{"TestATicketEnds", "internal/trust/credential.go", " || c.isIn(r.suspended)", "",
			"a revoked session"},
		{"TestATicketIsIssued", host, "trust.Relay, trust.Store", "trust.Observer", "an observer"},
		{"TestATicketIsIssued", host, "notAfter = ends", "", "outlasts"},
		{"TestNoticesReach", dir + "notices.go", " && s.ticketed.IsLive()", "",
			"after a revocation"},
		{"TestNoticesThat", dir + "notices.go", "n.isUnexplained || !isExplained", "!isExplained",
			"- a. are merged"},
		{"TestNoticesThat", dir + "notices.go", " && !isRenewal", "", "a.. are merged"},
		{"TestALoopAllocates", desk, "own.Add(1) <= maxOwnCheckIns", "own.Add(1) > 0",
			"one identity has queued"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./"+dir, "^"+m.test, m.says, edit)
		})
	}
}
