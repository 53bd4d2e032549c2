package fastlane

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"
)

// rig is a gateway with one link, and a frontend without TLS. Their datagrams cross loopback, and
// their connections are pipes. The lock guards all of it, and is also the gateway's.
type rig struct {
	t      *testing.T
	caller Caller
	link   *Link
	// near is the gateway's socket, and far the frontend's.
	near, far *net.UDPConn

	mu sync.Mutex
	// sessions are the frontend's, by their IDs.
	sessions map[uint64]*Session
	// drops says whether a datagram from a port is lost.
	drops func(port uint16, kind Kind) bool
	// got counts the datagrams of each kind that the frontend has read.
	got map[Kind]int
	// connections have been made. The frontend no longer answers on the first forgotten of them.
	connections, forgotten int
	spread                 time.Duration
	// The first lateLookups are answered with LookupUnderWay.
	lateLookups int
	ticket      *HeldTicket
	// heard has the versions of revocations that the gateway was told, and rosters their number.
	heard   []uint64
	rosters int
}

// never is a spread that keeps a link from connecting.
const never = 100_000 * time.Hour

func listen(t *testing.T) *net.UDPConn {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func newRig(t *testing.T) *rig {
	r := &rig{
		t: t, near: listen(t), far: listen(t), ticket: plainTicket,
		sessions: map[uint64]*Session{}, got: map[Kind]int{},
		drops: func(uint16, Kind) bool { return false },
	}
	r.caller = Caller{
		Dial: r.dial, Tickets: rigTickets{rig: r}, Take: r.take, IsPatient: true,
		MakesCalls: true, RunsErrands: true,
		MaxBackoff: testBackoff, CheckCluster: func(uint64) error { return nil },
		Changed: func(*Link, error) {}, Receive: func(*Link, Frame) {},
		Ping: func(b []byte, to netip.AddrPort) { _, _ = r.near.WriteToUDPAddrPort(b, to) },
	}
	r.caller.Spread = func(*Link) (spread time.Duration) {
		r.do(func() { spread = r.spread })
		return spread
	}
	go readAll(r.near, func(p *Packet, n int, _ netip.AddrPort) { r.take(p, n) })
	go readAll(r.far, r.serve)
	return r
}

func readAll(socket *net.UDPConn, take func(*Packet, int, netip.AddrPort)) {
	for p := new(Packet); ; {
		n, from, err := socket.ReadFromUDPAddrPort(p.Bytes[:])
		if err != nil {
			return
		}
		take(p, n, from)
	}
}

type rigTickets struct {
	PlainTickets
	rig *rig
}

func (t rigTickets) For(string) (*HeldTicket, error) {
	t.rig.mu.Lock()
	defer t.rig.mu.Unlock()
	return t.rig.ticket, nil
}

func (t rigTickets) Heard(_ string, _ *HeldTicket, version uint64, _ time.Time) {
	t.rig.heard = append(t.rig.heard, version)
}

func (r *rig) do(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *rig) start() {
	r.do(func() { r.link = r.caller.Link(r.t.Context(), r.far.LocalAddr().String()) })
}

// await calls isDone under the lock.
func (r *rig) await(what string, isDone func() bool) {
	r.t.Helper()
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); {
		hasHappened := false
		r.do(func() { hasHappened = isDone() })
		if hasHappened {
			return
		}
		time.Sleep(time.Millisecond)
	}
	r.t.Fatalf("it has waited in vain for %s", what)
}

// awaitTicketed returns a ticketed session other than old.
func (r *rig) awaitTicketed(what string, old *CallerSession) (s *CallerSession) {
	r.t.Helper()
	r.await(what, func() bool {
		s = r.link.Session()
		return s != nil && s != old && !s.HasConnection()
	})
	return s
}

func (r *rig) take(p *Packet, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.takeLocked(p.Bytes[:n])
}

func (r *rig) takeLocked(datagram []byte) {
	p := new(Packet)
	if f, ok := Parse(p.Bytes[:copy(p.Bytes[:], datagram)]); ok {
		if s, _ := r.link.Take(p, &f); s != nil && f.Kind == Roster {
			r.rosters++
		}
	}
}

func (r *rig) serve(p *Packet, n int, from netip.AddrPort) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f, _ := Parse(p.Bytes[:n])
	if r.drops(from.Port(), f.Kind) {
		return
	}
	r.got[f.Kind]++
	var answer []byte
	switch s := r.sessions[f.Session]; {
	case f.Kind == Open:
		request, _ := PlainIssuer().ReadOpen(f, time.Now())
		id := TicketSessionBit | uint64(r.got[Open])
		terms := Terms{Cluster: 1, Features: FeatureCalls | FeatureLookupErrands}
		r.sessions[id], answer = request.Accept(p, id, NewNonce(), terms)
	case f.Kind == Goodbye:
		return
	case s == nil || !s.Open(p, &f):
		answer = GoneFor(p, f)
	case f.Kind == Ping:
		answer = s.Seal(p, Frame{Kind: Pong, Serial: f.Serial})
	case f.Kind == Lookup && r.got[Lookup] <= r.lateLookups:
		body := AppendRoutes(nil, 0, BeginLookupAnswer(nil, LookupUnderWay))
		answer = s.Seal(p, Frame{Kind: Routes, Serial: f.Serial, Body: body})
	case f.Kind == Lookup:
		body := AppendRoutes(nil, 0, noRoutesFor(f.Body))
		answer = s.Seal(p, Frame{Kind: Routes, Serial: f.Serial, Body: body})
	case f.Kind == CheckIn:
		answer = s.Seal(p, Frame{Kind: RosterPage, Serial: f.Serial, Body: Page{}.Append(nil)})
	}
	_, _ = r.far.WriteToUDPAddrPort(answer, from)
}

func noRoutesFor(keys []byte) []byte {
	return append(BeginLookupAnswer(nil, LookupAnswered), make([]byte, countKeys(keys))...)
}

func (r *rig) dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	r.mu.Lock()
	defer r.mu.Unlock()
	number := r.connections
	r.connections++
	go func() {
		_, _ = io.ReadFull(far, make([]byte, len(Magic)))
		s, _, err := Accept(far)
		s.Features = FeatureTickets | FeatureCalls
		r.do(func() { r.sessions[s.ID] = s })
		s.Welcome(1)
		for err == nil {
			var f Frame
			f, err = s.Read()
			r.do(func() {
				if f.Kind == Lookup {
					s.Send(Frame{Kind: Result, Serial: f.Serial, Body: noRoutesFor(f.Body)})
				} else if number >= r.forgotten {
					s.Send(Frame{Kind: Roster})
				}
			})
		}
	}()
	return pipeTo{near, r.far.LocalAddr()}, nil
}

type pipeTo struct {
	net.Conn
	addr net.Addr
}

func (p pipeTo) RemoteAddr() net.Addr { return p.addr }

func (r *rig) nearPort() uint16 { return uint16(r.near.LocalAddr().(*net.UDPAddr).Port) }

// startTicketed makes the link wait for its Opens however busy the machine is.
func (r *rig) startTicketed() *CallerSession {
	r.spread = never
	r.start()
	r.await("a session on the shared socket", func() bool {
		s := r.link.Session()
		return s != nil && s.socket == nil
	})
	return r.link.Session()
}

func TestALinkReopensWhenItsSessionIsGone(t *testing.T) {
	r := newRig(t)
	old := r.startTicketed()
	r.do(func() {
		clear(r.sessions)
		r.link.Check(nil)
	})
	r.awaitTicketed("a session in place of one that is gone", old)
	r.await("the farewell", func() bool { return r.got[Goodbye] > 0 && old.HasEnded() })
}

func TestALinkLeavesADeadFlowBeforeItEndsTheSession(t *testing.T) {
	r := newRig(t)
	r.caller.Changed = func(_ *Link, err error) {
		if errors.Is(err, errEnded) || errors.Is(err, errSilent) {
			t.Errorf("the link was down meanwhile: %v", err)
		}
	}
	old := r.startTicketed()
	r.do(func() { r.drops = func(port uint16, _ Kind) bool { return port == r.nearPort() } })
	old.Doubt()
	r.awaitTicketed("a session from another port", old)
}

func TestALinkConnectsWhileUDPIsBlocked(t *testing.T) {
	r := newRig(t)
	r.drops = func(uint16, Kind) bool { return true }
	r.start()
	r.await("a connection", func() bool { return r.link.Session() != nil })
	r.do(func() { r.drops = func(uint16, Kind) bool { return false } })
	r.awaitTicketed("the return to datagrams", nil)
	r.await("the end of the connection", func() bool {
		r.link.Review()
		return r.link.Opened() == nil
	})
}

func TestALinkReplacesAConnectionThatWasForgotten(t *testing.T) {
	for name, suspect := range map[string]func(*CallerSession){
		"when it is asked": (*CallerSession).Doubt,
		"while datagrams pass": func(s *CallerSession) {
			s.HeardDatagram()
			s.link.Check(nil)
			s.firstUnansweredAt = s.firstUnansweredAt.Add(-stuckAfter)
		},
	} {
		r := newRig(t)
		r.caller.Tickets = nil
		r.caller.Ping = nil
		r.forgotten = 1
		r.start()
		r.await("a connection", func() bool { return r.link.Session() != nil })
		old := r.link.Session()
		r.do(func() { suspect(old) })
		r.await("another connection "+name, func() bool {
			r.link.Review()
			return r.link.Session() != nil && r.link.Session() != old
		})
	}
}

func TestALinkRepeatsALostCheckIn(t *testing.T) {
	r := newRig(t)
	r.startTicketed()
	r.do(func() {
		lost := 0
		r.drops = func(_ uint16, kind Kind) bool {
			if kind == CheckIn {
				lost++
			}
			return kind == CheckIn && lost == 1
		}
		r.link.Check(nil)
	})
	r.await("a roster", func() bool {
		r.link.Review()
		return r.rosters > 0
	})
}

// lookUp asks for that many keys, and repeats a datagram after the given time.
func (r *rig) lookUp(s *CallerSession, count int, after time.Duration) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), 20*time.Second)
	defer cancel()
	keys := bytes.Repeat(AppendKey(nil, []byte("key")), count)
	retry := Retry{After: after, IsAllowed: func() bool { return true }}
	if routes, err := s.Calls.LookUpByErrand(ctx, keys, retry); len(routes) != count {
		r.t.Fatalf("a lookup of %d keys has brought %d routes: %v", count, len(routes), err)
	}
}

func TestALinkLooksManyKeysUpWithoutAConnection(t *testing.T) {
	r := newRig(t)
	r.lookUp(r.startTicketed(), 3*maxErrandKeys-1, time.Hour)
	r.do(func() {
		if r.got[Lookup] != 3 {
			t.Errorf("the keys have taken %d datagrams", r.got[Lookup])
		}
	})
}

// A path that drops only large datagrams is like this.
func TestALinkConnectsForALookupThatIsAlwaysLost(t *testing.T) {
	r := newRig(t)
	s := r.startTicketed()
	r.do(func() {
		r.spread = 0
		r.drops = func(_ uint16, kind Kind) bool { return kind == Lookup }
	})
	r.lookUp(s, 1, time.Millisecond)
}

// The fleet's spread keeps the link from connecting, if the answer to a retry should be late.
func TestALinkAsksAgainByDatagramForALookupThatIsUnderWay(t *testing.T) {
	r := newRig(t)
	s := r.startTicketed()
	r.do(func() {
		r.spread = never
		r.lateLookups = 4
	})
	r.lookUp(s, 1, time.Millisecond)
	r.await("the end of the wish for a connection", func() bool {
		r.link.mu.Lock()
		defer r.link.mu.Unlock()
		return r.link.demand == nil
	})
}

func TestALinkDoesNotConnectForACallerThatHasLeft(t *testing.T) {
	r := newRig(t)
	s := r.startTicketed()
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := s.Calls.LookUp(gone, AppendKey(nil, nil))
	r.link.mu.Lock()
	defer r.link.mu.Unlock()
	if err == nil || r.link.demand != nil {
		t.Errorf("a connection is still wanted, after %v", err)
	}
}

// Either would pass for a fresh word of the member, or take its revocations back.
func TestALinkTakesNoReplayedPageOrNotice(t *testing.T) {
	r := newRig(t)
	s := r.startTicketed()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drops = func(uint16, Kind) bool { return true }
	r.heard = nil
	far := r.sessions[s.ID]
	page := Frame{Kind: RosterPage, Serial: 1, Body: Page{Revocations: 7}.Append(nil)}
	notice := Frame{Kind: Notice, Serial: 1, Body: NoticeBody{Revocations: 8}.Append(nil)}
	for range 2 {
		r.link.Check(nil)
		r.takeLocked(far.Seal(new(Packet), page))
		r.takeLocked(far.Seal(new(Packet), notice))
	}
	if !slices.Equal(r.heard, []uint64{7, 8}) {
		t.Errorf("with replays, the gateway has heard %v", r.heard)
	}
}

func TestALinkIsDownAtOnceOnlyForItsOwnBounce(t *testing.T) {
	r := newRig(t)
	s := r.startTicketed()
	bounce := func(id uint64) {
		r.do(func() { r.takeLocked(Frame{Kind: Ask, Session: id}.appendHeader(nil)) })
	}
	bounce(s.ID + 1)
	if s.HasEnded() {
		t.Fatal("someone who cannot see the session has ended it")
	}
	bounce(s.ID)
	if !s.HasEnded() {
		t.Fatal("the session has outlived its frontend")
	}
}

func TestALinkFollowsItsTicket(t *testing.T) {
	r := newRig(t)
	old := r.startTicketed()
	r.do(func() { r.ticket = &HeldTicket{Ticket: PlainTicket()} })
	r.link.Wake()
	r.awaitTicketed("a session with the new ticket", old)
	r.do(func() { r.ticket = nil })
	r.link.Wake()
	r.await("the end of a session without a ticket", func() bool { return r.link.Session() == nil })
}

func TestALinkServesNoTicketedSessionThatIsNotAdmitted(t *testing.T) {
	r := newRig(t)
	refusal := errors.New("it has been revoked")
	r.caller.Admit = func(context.Context, *Link, *CallerSession) error { return refusal }
	outcomes := make(chan error, 100)
	r.spread = never
	r.caller.Changed = func(_ *Link, err error) {
		if !errors.Is(err, errLate) {
			outcomes <- err
		}
	}
	r.start()
	if err := <-outcomes; err != refusal {
		t.Fatalf("a frontend that was refused has had the outcome %v", err)
	}
}

func TestAServerTakesAnotherPortOnlyIfThatHelps(t *testing.T) {
	r := newRig(t)
	rebinds := 0
	r.caller.Tickets = nil
	r.caller.Rebind = func() { r.do(func() { rebinds++ }) }
	r.drops = func(uint16, Kind) bool { return true }
	r.start()
	r.await("a connection", func() bool { return r.link.Session() != nil })
	r.link.Session().pingAside()
	r.do(func() {
		if rebinds > 0 {
			t.Error("the server has taken another port, though all UDP is blocked")
		}
		r.drops = func(port uint16, _ Kind) bool { return port == r.nearPort() }
	})
	r.await("another port", func() bool {
		r.link.Check(nil)
		r.link.Session().unanswered.Store(0) // These Checks come too fast to be answered.
		return rebinds > 0
	})
}
