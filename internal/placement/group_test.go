package placement_test

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/api/pdapi"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/gc"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/routesyncer"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/version"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const clusterID = 7

// group is three members with ports, range maps and disks. In place of consensus it has a log that
// the test controls: the test says who leads, and who has not yet noticed that it no longer does.
// Its time and its network are simulated if the test begins with seeded.Replayed.
type group struct {
	t       *testing.T
	ctx     context.Context
	members []*member
	// Tests skip to within a second of a timer and expect it not to have fired, which a stall on a
	// busy machine would make untrue.
	clock *labtest.StallFreeClock
	// skipped is added to every member's clock.
	skipped atomic.Int64
	// oracleTime is the group's clock and the ceiling. Until a test sets it, it holds nothing up.
	oracleTime atomic.Pointer[[2]time.Duration]
	// oldestHold is the timestamp that gateways hold, or 0.
	oldestHold atomic.Uint64
	// rollIsSlow makes each roll take a second to settle.
	rollIsSlow atomic.Bool
	// recoveries is added to the generation, which is 1 at first.
	recoveries atomic.Uint64
	// unfinalized holds the format level at 1, or at raisedTo, until it is raised to the newest.
	unfinalized atomic.Bool
	raisedTo    atomic.Int64
	// keepersAreAway keeps the roll from being settled.
	keepersAreAway atomic.Bool
	// rollHasRunOut says that a recovery may have replaced the group.
	rollHasRunOut atomic.Bool
	// membersKeepUp has every member store the log, even while the keepers are away.
	membersKeepUp atomic.Bool
	// durable and rolled are the oldest logs from which the members could recover by themselves,
	// and of which a restore could find the roll.
	durable, rolled atomic.Pointer[map[string][]byte]
	// listeners has the pdext.ProbeReply that answers at each storage node's address, if any does.
	listeners sync.Map

	mu      sync.Mutex
	records map[string][]byte
	lastID  uint64
	current *term
}

type member struct {
	*group
	addr    string
	disk    *vfs.MemFS
	bootDir string
	// deaf members hear no other, and no other hears them. Only deafen sets it.
	deaf atomic.Bool
	// slow members read slowly from the others. See slowConn.
	slow atomic.Bool
	// dialed is the set of connections that this member has made to the others.
	dialed sync.Map
	// failsOneHandover is cleared by the handover that it fails.
	failsOneHandover atomic.Bool
	// mayLoad, if it is set before the start, holds up the loading of routes until it is closed.
	mayLoad chan struct{}
	// mayReadAll is like mayLoad, but lets short reads pass. See slowDisk.
	mayReadAll chan struct{}
	// opened counts how often its file of routes was opened for reading.
	opened atomic.Int64
	// full disks fail every write.
	full, failedToWrite atomic.Bool
	term                atomic.Pointer[term]
	elected             chan *term

	service *placement.Service
	conn    *grpc.ClientConn
	pd      pdpb.PDClient
	stop    func()
}

type term struct {
	*member
	number uint64
	done   chan struct{}
}

// newGroup returns a group led by its first member, with nodes 1 to 6 in three racks.
func newGroup(t *testing.T) *group {
	g := newEmptyGroup(t)
	g.bootstrap()
	return g
}

func (g *group) bootstrap() {
	pd := g.members[0].pd
	first := report(100, "", "", 1, 1).Region
	first.Peers = first.Peers[:1]
	g.accepted(pd.Bootstrap(g.ctx, &pdpb.BootstrapRequest{
		Header: header(),
		Store:  store(1),
		Region: first,
	}))
	for id := range uint64(6) {
		g.accepted(pd.PutStore(g.ctx, &pdpb.PutStoreRequest{
			Header: header(),
			Store:  store(id + 1),
		}))
	}
}

func newEmptyGroup(t *testing.T) *group {
	if !seeded.Simulated() {
		t.Parallel()
	}
	g := &group{t: t, ctx: labtest.Context(t), records: map[string][]byte{}}
	g.clock = labtest.StartStallFreeClock(t.Context(), seeded.Client().Now())
	for range 3 {
		addr, reservation, err := cluster.ReserveAddr()
		labtest.Must(t, err)
		t.Cleanup(func() { reservation.Close() })
		g.members = append(g.members, &member{
			group:   g,
			addr:    addr,
			disk:    vfs.NewCrashableMem(),
			bootDir: t.TempDir(),
			elected: make(chan *term, 1),
		})
	}
	for _, m := range g.members {
		m.start()
		t.Cleanup(func() { m.stop() })
	}
	g.members[0].lead()
	return g
}

func (g *group) OracleTime() (clockMillis, ceilingMillis int64) {
	if set := g.oracleTime.Load(); set != nil {
		return set[0].Milliseconds(), set[1].Milliseconds()
	}
	return time.Hour.Milliseconds(), 0
}

func (m *member) start() {
	host, p := seeded.Host(m.t, m.addr)
	host.Now = func() time.Duration { return m.clock.Now() + time.Duration(m.skipped.Load()) }
	host.BootDir = m.bootDir
	disk := slowDisk{m.disk, m.mayReadAll}
	host.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if m.mayLoad != nil && op.Kind == errorfs.OpOpen {
			<-m.mayLoad
		}
		if op.Kind == errorfs.OpOpen && op.Path == "/routes" {
			m.opened.Add(1)
		}
		if m.full.Load() && op.Kind == errorfs.OpFileWrite {
			m.failedToWrite.Store(true)
			return syscall.ENOSPC
		}
		return nil
	}))
	host.Hears = func(addr string) bool { return !m.deaf.Load() }
	host.Dial = m.dialOrProbe(m.dialUnlessDeaf(host.Dial))
	dialer := port.Dialer{Machine: host}
	m.service = placement.New(m, dialer, "/")
	m.service.Settler = settler{m.group}
	forwarder := pdapi.NewForwarder(dialer, pdapi.Group{
		Members:  func() []string { return slices.Collect(maps.Keys(m.Group().Votes)) },
		Leader:   m.LeaderAddr,
		Cluster:  func() uint64 { return clusterID },
		Founding: func() uint64 { return 1 },
		Leads:    func() bool { return m.Term() != nil },
	})
	rpc := port.NewGRPCServer(nil, forwarder.Options()...)
	mux := http.NewServeMux()
	etcd := &pdapi.Etcd{Service: m.service}
	pdpb.RegisterPDServer(rpc, &pdapi.Placement{Service: m.service})
	etcdpb.RegisterKVServer(rpc, etcd)
	m.service.Handle(mux)
	web := port.NewHTTPServer(mux)
	ctx, cancel := context.WithCancel(m.ctx)
	var tasks sync.WaitGroup
	rpcListener := p.GRPC()
	webListener := p.HTTP()
	tasks.Go(func() { rpc.Serve(rpcListener) })
	tasks.Go(func() { web.Serve(webListener) })
	tasks.Go(func() { p.Serve() })
	tasks.Go(func() { m.service.Run(ctx) })
	conn, err := port.Dialer{Machine: seeded.Client()}.GRPC(m.addr)
	labtest.Must(m.t, err)
	m.conn = conn
	m.pd = pdpb.NewPDClient(m.conn)
	m.stop = sync.OnceFunc(func() {
		m.resign()
		cancel()
		m.conn.Close()
		forwarder.Close()
		rpc.Stop()
		web.Close()
		p.Close()
		tasks.Wait()
	})
}

// deafen cuts m off from the other members. It also closes m's connections to them. Otherwise an
// answer could wait in one of those, and be heard after the cut has healed.
func (m *member) deafen() {
	m.deaf.Store(true)
	for conn := range m.dialed.Range {
		conn.(net.Conn).Close()
	}
}

func (m *member) dialUnlessDeaf(dial dialFunc) dialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		// The connection is noted before the check, so that a concurrent deafen cannot miss it.
		m.dialed.Store(conn, nil)
		if m.deaf.Load() {
			conn.Close()
			return nil, errors.New("the member is cut off")
		}
		return slowConn{conn, m}, nil
	}
}

// losePower stops a member and drops what it had not synced. It keeps its rollback markers as they
// were then, since a real group without them would elect nobody until every member was back.
func (m *member) losePower() {
	marks := m.t.TempDir()
	labtest.Must(m.t, os.CopyFS(marks, os.DirFS(m.bootDir)))
	survived := m.disk.CrashClone(vfs.CrashCloneCfg{})
	m.stop()
	m.disk = survived
	m.bootDir = marks
}

// lead elects m. An earlier leader goes on believing that it leads, until it resigns.
func (m *member) lead() {
	m.resign()
	m.mu.Lock()
	t := &term{member: m, number: 1, done: make(chan struct{})}
	if m.current != nil {
		t.number = m.current.number + 1
	}
	m.current = t
	m.mu.Unlock()
	m.term.Store(t)
	m.elected <- t
}

func (m *member) resign() {
	if t := m.term.Swap(nil); t != nil {
		close(t.done)
	}
}

func (m *member) leader() *placement.Leader {
	l, err := m.service.Leader(m.ctx)
	labtest.Must(m.t, err)
	return l
}

func (m *member) Group() routesyncer.Group {
	votes := map[string]bool{}
	for _, each := range m.members {
		votes[each.addr] = true
	}
	return routesyncer.Group{ClusterID: clusterID, Self: m.addr, Votes: votes}
}

func (m *member) HandOverTo(_ context.Context, addr, _ string) error {
	if m.failsOneHandover.Swap(false) {
		return errors.New("the successor did not take over in time")
	}
	for _, other := range m.members {
		if other.addr == addr {
			m.resign()
			other.lead()
		}
	}
	return nil
}

func (g *group) FormatLevel() int {
	if g.unfinalized.Load() {
		return max(int(g.raisedTo.Load()), 1)
	}
	return version.MaxFormatLevel
}

func (t *term) RaiseFormatLevel(_ context.Context, limit int) error {
	return t.ifCurrent(func() {
		if limit < version.MaxFormatLevel {
			t.raisedTo.Store(int64(limit))
		} else {
			t.unfinalized.Store(false)
		}
	})
}

func (g *group) Timestamp(context.Context) (timestamp.Timestamp, error) {
	clockMillis, _ := g.OracleTime()
	return timestamp.At(clockMillis) + 1, nil
}

func (g *group) OldestHold(time.Duration) gc.Hold {
	return gc.Hold{Timestamp: timestamp.Timestamp(g.oldestHold.Load())}
}

func (g *group) Busy() bool { return false }

func (g *group) LeaderAddr() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.current == nil {
		return ""
	}
	return g.current.addr
}

func (g *group) Record(key string) []byte { return g.Records(key)[key] }

func (g *group) Records(prefix string) map[string][]byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	records := maps.Clone(g.records)
	maps.DeleteFunc(records, func(key string, value []byte) bool {
		return value == nil || !strings.HasPrefix(key, prefix)
	})
	return records
}

func (m *member) Term() placement.Term {
	if t := m.term.Load(); t != nil {
		return t
	}
	return nil
}

func (m *member) AwaitTerm(ctx context.Context) (placement.Term, error) {
	select {
	case t := <-m.elected:
		return t, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (t *term) Fence() leadership.Fence {
	return leadership.Fence{Generation: 1 + t.recoveries.Load(), Term: t.number}
}
func (t *term) Done() <-chan struct{}         { return t.done }
func (t *term) Confirm(context.Context) error { return t.ifCurrent(func() {}) }

func (t *term) ConfirmGeneration(context.Context) error {
	if t.rollHasRunOut.Load() {
		return errors.New("the roll has run out")
	}
	return nil
}

func (t *term) Commit(_ context.Context, records map[string][]byte) error {
	return t.ifCurrent(func() { maps.Copy(t.records, records) })
}

func (t *term) AllocIDs(_ context.Context, n uint64) (first uint64, err error) {
	err = t.ifCurrent(func() {
		first = t.lastID + 1
		t.lastID += n
	})
	return first, err
}

func (t *term) RaiseIDs(_ context.Context, floor uint64) error {
	return t.ifCurrent(func() { t.lastID = max(t.lastID, floor) })
}

func (t *term) ifCurrent(do func()) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current != t {
		return errors.New("a voter has seen a higher term")
	}
	do()
	return nil
}

type answer interface{ GetHeader() *pdpb.ResponseHeader }

func (g *group) accepted(a answer, err error) {
	g.t.Helper()
	if err != nil || a.GetHeader().GetError() != nil {
		g.t.Fatalf("refused: %v %v", err, a.GetHeader().GetError())
	}
}

func header() *pdpb.RequestHeader { return &pdpb.RequestHeader{ClusterId: clusterID} }

func store(id uint64) *metapb.Store {
	return &metapb.Store{
		Id: id, Address: "node" + string(rune('0'+id)) + ":1",
		Labels: []*metapb.StoreLabel{{Key: "rack", Value: string(rune('a' + (id-1)%3))}},
	}
}

// report is of a range on nodes 1, 2 and 3, led from node 1.
func report(id uint64, start, end string, version, confVer uint64) *pdpb.RegionHeartbeatRequest {
	peers := []*metapb.Peer{
		{Id: id + 1, StoreId: 1},
		{Id: id + 2, StoreId: 2},
		{Id: id + 3, StoreId: 3},
	}
	return &pdpb.RegionHeartbeatRequest{
		Header: header(), Leader: peers[0], Term: 5, ApproximateSize: 96e6,
		Region: &metapb.Region{
			Id: id, StartKey: []byte(start), EndKey: []byte(end), Peers: peers,
			RegionEpoch: &metapb.RegionEpoch{Version: version, ConfVer: confVer},
		},
	}
}

func knowing(term uint64) *pdpb.RequestHeader {
	h := header()
	protocol.SetKnownFence(h, leadership.Fence{Generation: 1, Term: term})
	return h
}

// send opens a stream of reports with these.
func (m *member) send(reports ...*pdpb.RegionHeartbeatRequest) pdpb.PD_RegionHeartbeatClient {
	stream, err := m.pd.RegionHeartbeat(m.ctx)
	labtest.Must(m.t, err)
	for _, r := range reports {
		labtest.Must(m.t, stream.Send(r))
	}
	return stream
}

// route returns the first answer for a key.
func (m *member) route(key string) *metapb.Region {
	m.t.Helper()
	answer, err := m.pd.GetRegion(m.ctx, &pdpb.GetRegionRequest{
		Header:    header(),
		RegionKey: []byte(key),
	})
	m.accepted(answer, err)
	return answer.Region
}

// tell sends reports, and returns once the last has been given out as a route.
func (m *member) tell(reports ...*pdpb.RegionHeartbeatRequest) pdpb.PD_RegionHeartbeatClient {
	m.t.Helper()
	stream := m.send(reports...)
	last := reports[len(reports)-1].Region
	labtest.Await(m.t, func() error {
		if got := m.route(string(last.StartKey)); got.String() != last.String() {
			return errors.New("the route is still " + got.String())
		}
		return nil
	})
	return stream
}
