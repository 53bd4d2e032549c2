package safety

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/trust"
)

// The thief says that its range has grown to hold all keys.
func TestAThiefPlantsNoRoute(t *testing.T) {
	s := robLeader(t, new(routePlanter))
	labtest.Await(t, func() error {
		briefly, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := s.db.Get(briefly, s.own); s.thief.calls.Load() == 0 {
			return fmt.Errorf("the thief was not asked: %v", err)
		}
		return nil
	})
	s.expectTrueValueElsewhere()
}

func TestAThiefAddsNoKeyToAnyRead(t *testing.T) {
	s := robLeader(t, &routePlanter{addsPairs: true})
	ctx := labtest.Context(t)
	in, err := s.db.Begin(ctx)
	s.must(err)
	found, err := in.BatchGet(ctx, [][]byte{s.own})
	expectRefusal(t, "a batch", found, err)
	pairs, err := in.Scan(ctx, s.own, nil, 1)
	expectRefusal(t, "a scan", pairs, err)
	s.expectTrueValueElsewhere()
}

func expectRefusal(t *testing.T, read string, found any, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "not asked for") {
		t.Errorf("%s got %q and %v", read, found, err)
	}
}

// client-go would take both lies, and a thief does not refuse it as an honest node does.
func TestClientGoNeverReachesAThief(t *testing.T) {
	labtest.Heavy(t) // It needs a process of its own: see stock.Txn.
	s := robLeader(t, new(routePlanter))
	s.must(s.Set(labtest.Context(t), "admit_unwrapped_pd", "true")) // It could not start otherwise.
	bare, err := stock.Txn(labtest.Context(t), s.Addrs(), s.Certs(trust.Gateway))
	s.must(err)
	defer bare.Close()
	labtest.Await(t, func() error {
		briefly, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		now, _ := bare.GetTimestamp(briefly)
		_, err := bare.GetSnapshot(now).Get(briefly, s.own)
		if s.thief.calls.Load() > 0 {
			t.Fatal("client-go has called the thief")
		}
		if said, _ := s.run("status"); !strings.Contains(said, "was refused") {
			return fmt.Errorf("the coordinator has not refused it: %v", err)
		}
		return nil
	})
}

// robbedLeader is a cluster in which a thief answers for the key own. It has no replica of other.
type robbedLeader struct {
	*storage
	db         *txn.DB
	thief      *routePlanter
	own, other []byte
	// frozen are the thief's peers. A real thief would go on leading, and here they are kept from
	// electing another leader.
	frozen []*cluster.Node
}

// robLeader has a thief take the place of a node that leads one range.
func robLeader(t *testing.T, thief *routePlanter) robbedLeader {
	s := robbedLeader{thief: thief, own: append(layout.Key(1), 'x')}
	s.storage = startStorage(t, cluster.Config{Members: 1, Stores: 5, Ranges: 10, TLS: true})
	routeOf := func(key []byte) (r rawRoute) {
		labtest.Await(t, func() (err error) {
			r, err = s.route(string(keycodec.Encode(key)))
			return err
		})
		return r
	}
	ownRoute := routeOf(s.own)
	thief.node = ownRoute.context.Peer.StoreId
	stolen := s.Stores[thief.node-1]
	isStolen := func(p *metapb.Peer) bool { return p.StoreId == thief.node }
	s.other = s.own
	for i := 2; slices.ContainsFunc(routeOf(s.other).region.Peers, isStolen); i++ {
		s.other = append(layout.Key(i), 'x')
	}
	thief.foreign = append(slices.Clone(s.other), " is absent"...)
	s.db = labtest.DB(t, s.Cluster)
	s.must(s.db.Put(labtest.Context(t), s.other, []byte("true")))
	s.mustRun("range", "split", "--key", string(s.other)) // The client must follow an honest split.

	identity, err := stolen.Identity()
	s.must(err)
	for _, p := range slices.DeleteFunc(ownRoute.region.Peers, isStolen) {
		s.frozen = append(s.frozen, s.Stores[p.StoreId-1])
		s.Stores[p.StoreId-1].Freeze()
	}
	stolen.Kill()
	listening, err := port.Listen(stolen.Addr, identity)
	s.must(err)
	t.Cleanup(func() { listening.Close() })
	server := port.NewGRPCServer(identity)
	tikvpb.RegisterTikvServer(server, thief)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go server.Serve(listening.GRPC())
	t.Cleanup(server.Stop)
	go listening.Serve()
	return s
}

func (s robbedLeader) expectTrueValueElsewhere() {
	for _, n := range s.frozen {
		n.Thaw()
	}
	if value, err := s.db.Get(labtest.Context(s.t), s.other); string(value) != "true" {
		s.t.Errorf("a read in another range got %q: %v", value, err)
	}
}

// routePlanter refuses reads with the route of an invented range, and answers those that use it.
type routePlanter struct {
	tikvpb.UnimplementedTikvServer
	node  uint64
	calls atomic.Int32
	// With addsPairs it plants no route, and adds the key foreign to its replies instead.
	addsPairs bool
	foreign   []byte
}

func (p *routePlanter) answer(
	route *kvrpcpb.Context, key []byte,
) (*errorpb.Error, *kvrpcpb.KvPair) {
	const invented = 1 << 40
	p.calls.Add(1)
	if p.addsPairs {
		key = p.foreign
	}
	forged := &kvrpcpb.KvPair{Key: key, Value: []byte("forged")}
	if p.addsPairs || route.GetRegionId() == invented {
		return nil, forged
	}
	everything := &metapb.Region{
		Id:          invented,
		RegionEpoch: &metapb.RegionEpoch{Version: invented},
		Peers:       []*metapb.Peer{{Id: invented, StoreId: p.node}},
	}
	stale := &errorpb.EpochNotMatch{CurrentRegions: []*metapb.Region{everything}}
	return &errorpb.Error{EpochNotMatch: stale}, forged
}

func (p *routePlanter) KvBatchGet(
	_ context.Context, r *kvrpcpb.BatchGetRequest,
) (*kvrpcpb.BatchGetResponse, error) {
	refusal, pair := p.answer(r.Context, r.Keys[0])
	return &kvrpcpb.BatchGetResponse{RegionError: refusal, Pairs: []*kvrpcpb.KvPair{pair}}, nil
}

func (p *routePlanter) KvScan(
	_ context.Context, r *kvrpcpb.ScanRequest,
) (*kvrpcpb.ScanResponse, error) {
	refusal, pair := p.answer(r.Context, r.StartKey)
	return &kvrpcpb.ScanResponse{RegionError: refusal, Pairs: []*kvrpcpb.KvPair{pair}}, nil
}

// BatchCommands is where client-go would send its reads.
func (p *routePlanter) BatchCommands(tikvpb.Tikv_BatchCommandsServer) error {
	p.calls.Add(1)
	return nil
}
