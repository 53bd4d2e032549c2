package frontend

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

// idleMember belongs to a cluster, and does nothing else.
type idleMember struct{}

func (idleMember) ServingState() *quorum.ServingState   { return new(quorum.ServingState) }
func (idleMember) Founding() uint64                     { return 1 }
func (idleMember) ClusterID() uint64                    { return 1 }
func (idleMember) Addrs() []string                      { return nil }
func (idleMember) PollsOverdue()                        {}
func (idleMember) Deliver([]byte)                       {}
func (idleMember) TakeReport(linkmap.Report, bool) bool { return false }
func (idleMember) Announcement() *linkmap.Handover      { return nil }

// errandRig is a real frontend with one session, whose datagrams a test can tamper with.
type errandRig struct {
	t     *testing.T
	calls *fastlane.Calls
	// socket is at the address of the connection.
	socket *net.UDPConn
	// sendLookup is given each Lookup that the caller sends as a datagram.
	sendLookup func(datagram []byte, to netip.AddrPort)
	// errands and others count the lookups that have been served. Each key's route has a start of
	// startBytes.
	errands, others, startBytes atomic.Int32
	// hold, if it is set, is given each lookup in place of serve.
	hold atomic.Pointer[func(*Lookup)]
	// underWay counts the answers that have said LookupUnderWay.
	underWay atomic.Int32
}

func listenUDP(t *testing.T, ip string) *net.UDPConn {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func (r *errandRig) routesFor(keys []byte) (routes []byte) {
	start := make([]byte, r.startBytes.Load())
	for key := range fastlane.Keys(keys) {
		routes = fastlane.AppendRoute(routes, 1, 2, 3, start, key, 1)
		routes = fastlane.AppendReplica(routes, 4, 5, "node:1")
	}
	return routes
}

func (r *errandRig) take(l *Lookup) {
	if hold := r.hold.Load(); hold != nil {
		(*hold)(l)
	} else {
		r.serve(l)
	}
}

func (r *errandRig) serve(l *Lookup) {
	if l.of.errands != nil {
		r.errands.Add(1)
	} else {
		r.others.Add(1)
	}
	answer := fastlane.BeginLookupAnswer(nil, fastlane.LookupAnswered)
	l.Answer(append(answer, r.routesFor(l.Keys())...))
}

// startFrontend returns its address.
func (r *errandRig) startFrontend() string {
	var err error
	for range 10 { // The port may be taken for UDP.
		var listener net.Listener
		listener, err = net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			break
		}
		r.t.Cleanup(func() { listener.Close() })
		var fe *Frontend
		fe, err = Open(Config{
			Machine: machine.Real(), Member: idleMember{}, Hold: time.Second,
			Listen: listener.Addr(), Addr: listener.Addr().String(),
		})
		if err != nil {
			continue
		}
		r.t.Cleanup(fe.Close)
		fe.TakeCalls(http.NotFoundHandler())
		fe.TakeLookups(nil, r.take)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = io.ReadFull(conn, make([]byte, len(fastlane.Magic)))
				go fe.serveSession(conn)
			}
		}()
		return listener.Addr().String()
	}
	r.t.Fatal(err)
	return ""
}

func newErrandRig(t *testing.T) *errandRig {
	r := &errandRig{t: t, socket: listenUDP(t, "127.0.0.1")}
	r.sendLookup = r.deliver
	caller := fastlane.Caller{
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		},
		Ping: func(datagram []byte, to netip.AddrPort) {
			if fastlane.Kind(datagram[fastlane.KindOffset]) == fastlane.Lookup {
				r.sendLookup(datagram, to)
			} else {
				r.deliver(datagram, to)
			}
		},
		MakesCalls: true, RunsErrands: true, MaxBackoff: time.Millisecond,
		CheckCluster: func(uint64) error { return nil },
		Receive:      func(*fastlane.Link, fastlane.Frame) {},
		Changed:      func(*fastlane.Link, error) {},
	}
	link := caller.Link(t.Context(), r.startFrontend())
	go func() {
		packet := new(fastlane.Packet)
		for n, err := 0, error(nil); err == nil; {
			n, err = r.socket.Read(packet.Bytes[:])
			f, ok := fastlane.Parse(packet.Bytes[:n])
			s := link.Session()
			if ok && s != nil && s.Open(packet, &f) && f.Kind == fastlane.Routes {
				if f.Body[len(f.Body)-1] == fastlane.LookupUnderWay {
					r.underWay.Add(1)
				}
				s.Calls.TakeRoutes(f)
			}
		}
	}()
	for link.Session() == nil || !link.Session().UsesDatagrams() {
		time.Sleep(time.Millisecond)
	}
	r.calls = link.Session().Calls
	return r
}

func (r *errandRig) deliver(datagram []byte, to netip.AddrPort) {
	_, _ = r.socket.WriteToUDPAddrPort(datagram, to)
}

// lookUp checks the answer, and that so many lookups have been served by now in each way.
func (r *errandRig) lookUp(what string, mayRetry bool, errands, others int32, keys ...string) {
	r.t.Helper()
	var body []byte
	for _, key := range keys {
		body = fastlane.AppendKey(body, []byte(key))
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), 10*time.Second)
	defer cancel()
	isAllowed := func() bool { return mayRetry }
	retry := fastlane.Retry{After: 20 * time.Millisecond, IsAllowed: isAllowed}
	routes, err := r.calls.LookUpByErrand(ctx, body, retry)
	if err != nil || !bytes.Equal(routes, r.routesFor(body)) {
		r.t.Fatalf("%s: the answer has %d bytes, and the error %v", what, len(routes), err)
	}
	if r.errands.Load() != errands || r.others.Load() != others {
		r.t.Fatalf("%s: %d errands and %d other lookups were served, not %d and %d",
			what, r.errands.Load(), r.others.Load(), errands, others)
	}
}

func TestAnErrandLeavesToTheConnectionWhatDoesNotFit(t *testing.T) {
	r := newErrandRig(t)
	r.lookUp("short routes", false, 1, 0, "a", "b", "")
	r.startBytes.Store(500)
	r.lookUp("routes of which two fit", false, 2, 1, "a", "b", "c", "d")
	r.startBytes.Store(5000)
	r.lookUp("a route that does not fit", false, 3, 2, "a")
	r.startBytes.Store(0)
	r.lookUp("a long key", false, 3, 3, string(make([]byte, fastlane.MaxErrand)))
	r.lookUp("many keys", false, 3, 4, slices.Repeat([]string{"a"}, 9)...)
}

func TestAnErrandIsServedOnceAndOnlyForTheConnectionsAddress(t *testing.T) {
	r := newErrandRig(t)
	var first []byte
	r.sendLookup = func(datagram []byte, to netip.AddrPort) {
		if first == nil {
			first = slices.Clone(datagram)
		} else {
			r.deliver(first, to)
		}
		r.deliver(datagram, to)
	}
	r.lookUp("the first", false, 1, 0, "a")
	r.lookUp("after a replay", false, 2, 0, "b")

	foreign := listenUDP(t, "127.0.0.2")
	r.sendLookup = func(datagram []byte, to netip.AddrPort) {
		_, _ = foreign.WriteToUDPAddrPort(datagram, to)
	}
	r.lookUp("a foreign address", true, 2, 1, "c")
	r.sendLookup = r.deliver
	r.lookUp("after a foreign address", false, 3, 1, "d")
}

func TestAnErrandThatIsLostIsRetriedOverTheConnection(t *testing.T) {
	r := newErrandRig(t)
	lost := 0
	r.sendLookup = func([]byte, netip.AddrPort) { lost++ }
	// Losses in a row are followed by 0, 1, 3 and 7 lookups that keep to the connection.
	for i := range int32(15) {
		r.lookUp("a lost errand", true, 0, i+1, "a")
	}
	if lost != 4 {
		t.Fatalf("%d errands were sent in vain", lost)
	}
	r.sendLookup = r.deliver
	r.lookUp("once errands get through", false, 1, 15, "a")
	r.sendLookup = func([]byte, netip.AddrPort) {}
	r.lookUp("a single loss", true, 1, 16, "a")
	r.sendLookup = func(datagram []byte, to netip.AddrPort) {
		late := slices.Clone(datagram)
		time.AfterFunc(200*time.Millisecond, func() { r.deliver(late, to) })
	}
	r.lookUp("a late errand without a budget", false, 2, 16, "a")
}

func TestAnErrandThatRepeatsALateOneIsOnlyToldSo(t *testing.T) {
	r := newErrandRig(t)
	held := make(chan *Lookup, fastlane.MaxOpenLookups)
	hold := func(l *Lookup) { held <- l }
	r.hold.Store(&hold)
	var callers sync.WaitGroup
	ask := func(key string) {
		body := fastlane.AppendKey(nil, []byte(key))
		callers.Go(func() {
			_, _ = r.calls.LookUpByErrand(t.Context(), body, fastlane.Retry{After: time.Hour})
		})
	}
	t.Cleanup(callers.Wait)
	ask("a")
	<-held
	time.Sleep(noticeableWait)
	ask("a")
	for r.underWay.Load() == 0 {
		if len(held) > 0 {
			t.Fatal("the repeat of a late errand was served")
		}
		time.Sleep(time.Millisecond)
	}
	r.hold.Store(nil)
	r.lookUp("another key beside a late one", false, 1, 0, "b")
}

func TestAnErrandNeedsNoMemoryAndOneIdentityCannotFillTheQueue(t *testing.T) {
	desk := newErrandDesk(nil)
	from := new(udp.Socket).AddrOf(netip.MustParseAddrPort("127.0.0.1:1"))
	join := func(owner *tenant) *errands {
		return desk.join(&session{tenant: owner, revoked: new(atomic.Bool)}, nil, from.IP())
	}
	var serial uint64
	// post sends errands a gap apart, and counts those that are queued.
	post := func(e *errands, count, size int, gap time.Duration) (queued int) {
		var body [fastlane.MaxCall]byte
		for i := range count {
			serial++
			f := fastlane.Frame{Serial: serial, Body: body[:size]}
			if e.post(time.Duration(i)*gap, f, &from) {
				queued++
			}
		}
		return queued
	}
	if queued := post(join(new(tenant)), maxErrands, 1, time.Second); queued != maxOwnErrands {
		t.Errorf("one identity has queued %d errands", queued)
	}
	other := join(new(tenant))
	made := testing.AllocsPerRun(10, func() { post(other, 1, fastlane.MaxErrand, 0) })
	if made > 0 {
		t.Errorf("an errand makes %v allocations", made)
	}
	if post(other, 1, 1, 0) != 1 {
		t.Error("another identity has no room")
	}
	if post(other, 1, fastlane.MaxErrand+1, 0) > 0 || post(nil, 1, 1, 0) > 0 {
		t.Error("an errand is taken that is too long, or was not agreed on")
	}
	other.session.revoked.Store(true)
	if post(other, 1, 1, 0) > 0 {
		t.Error("a revoked session's errand is taken")
	}
	hasty := join(new(tenant))
	admitted := 0
	for serial := range uint64(100_000) {
		if hasty.admit(0, serial) {
			admitted++
		}
	}
	if admitted > int(maxDebt/lookupCost)+1 {
		t.Errorf("a session has sent %d errands at once", admitted)
	}
}

func TestMutantsOfErrandsAreCaught(t *testing.T) {
	const desk = "internal/tso/frontend/errand.go"
	const limits = "internal/tso/frontend/session.go"
	const lookups = "internal/tso/frontend/lookup.go"
	const caller = "client/fastlane/errand.go"
	for _, m := range []struct{ file, old, new, says string }{
		{desk, "from.IP() != e.host", "false", "a foreign address"},
		{limits, "s.replays.Fresh(serial)", "true", "after a replay"},
		{limits, "|| s.paidUntil-now > maxDebt", "", "errands at once"},
		{desk, "own.Add(1) <= maxOwnErrands", "own.Add(1) > 0", "one identity has queued"},
		{desk, "e.session.revoked.Load()", "false", "a revoked session's"},
		{desk, "len(f.Body) > fastlane.MaxErrand", "false", "too long"},
		{lookups, "s.hasLongHad(l.keys)", "false", "repeat of a late errand"},
		{lookups, "slices.Equal(l.keys, keys)", "true", "another key beside"},
		{caller, "len(keys) > MaxErrand", "false", "a long key"},
		{caller, "len(rest.Rest) == 0", "true", "of which two fit"},
		{caller, "mayBeQueued || !retry.IsAllowed()", "mayBeQueued", "without a budget"},
		{caller, "e.toSkip = e.penalty", "", "in vain"},
		{caller, "c.errands.penalty = 0", "", "a late errand"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/tso/frontend", "^TestAnErrand", m.says, edit)
		})
	}
	t.Run("a route is cut off", func(t *testing.T) {
		edit := mutant.Edit{File: caller, Old: "answer = answer[:1+size]", New: "_ = size"}
		mutant.Caught(t, "./client/fastlane", "^FuzzRoutes", "is cut off", edit)
	})
	t.Run("retries are free", func(t *testing.T) {
		edit := mutant.Edit{
			File: "client/hedgebudget.go", Old: "return isAllowed", New: "return true",
		}
		mutant.Caught(t, "./client", "^TestTheRetriesOfErrands", "were retried", edit)
	})
	t.Run("routes lie unread", func(t *testing.T) {
		edit := mutant.Edit{
			File: "client/eventloop/sockets_linux.go",
			Old:  "Events: syscall.EPOLLIN", New: "Events: syscall.EPOLLIN | 1<<31",
		}
		mutant.Caught(t, "./client/eventloop", "^TestADatagramThatLiesBehind", "lies unread", edit)
	})
}
