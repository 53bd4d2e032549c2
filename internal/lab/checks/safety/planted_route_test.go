package safety

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/txnkv"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestAThiefPlantsNoRouteInAGuardedClient(t *testing.T) {
	labtest.Heavy(t)
	plantRoute(t, true, new(routePlanter))
}

func TestAThiefPlantsNoRouteInAStockClient(t *testing.T) {
	knownbug.Expect(t, "planted-route", "was answered by the thief")
	plantRoute(t, false, new(routePlanter))
}

// robbedClients have sent the thief a read of the key own. It has no replica of the key other.
type robbedClients struct {
	txns       *txnkv.Client
	own, other []byte
}

// plantRoute has a thief take the place of a node that leads one range. It tells a stock client
// that the range has grown to hold all keys. That then reads a key of which it has no replica.
func plantRoute(t *testing.T, isGuarded bool, thief *routePlanter) robbedClients {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 5, Ranges: 10, TLS: true})
	ctx := labtest.Context(t)
	routeOf := func(key []byte) (r rawRoute) {
		labtest.Await(t, func() (err error) {
			r, err = s.route(string(keycodec.Encode(key)))
			return err
		})
		return r
	}
	own := append(layout.Key(1), 'x')
	ownRoute := routeOf(own)
	stolenID := ownRoute.context.Peer.StoreId
	stolen := s.Stores[stolenID-1]
	isStolen := func(p *metapb.Peer) bool { return p.StoreId == stolenID }
	other := own
	for i := 2; slices.ContainsFunc(routeOf(other).region.Peers, isStolen); i++ {
		other = append(layout.Key(i), 'x')
	}

	txns, err := stock.Txn(ctx, s.Addrs(), s.Certs(trust.Admin))
	s.must(err)
	if !isGuarded {
		txns.Close()
		txns, err = txnkv.NewClient(s.Addrs())
		s.must(err)
	}
	t.Cleanup(func() { txns.Close() })
	txn, err := txns.Begin()
	s.must(err)
	s.must(txn.Set(other, []byte("true")), txn.Commit(ctx))
	reads := map[string]func(context.Context, []byte) ([]byte, error){
		"transactional": func(ctx context.Context, key []byte) ([]byte, error) {
			txn, err := txns.Begin()
			if err != nil {
				return nil, err
			}
			found, err := txn.Get(ctx, key)
			return found.Value, err
		},
	}

	// The client must still follow an honest split.
	s.mustRun("range", "split", "--key", string(other))
	for _, read := range reads {
		_, err := read(ctx, other)
		s.must(err)
	}

	identity, err := stolen.Identity()
	s.must(err)
	thief.node = stolenID
	thief.foreign = append(slices.Clone(other), " is absent"...)
	// A real thief would go on leading. Here its peers are kept from electing another leader.
	var peers []*cluster.Node
	for _, p := range slices.DeleteFunc(ownRoute.region.Peers, isStolen) {
		peers = append(peers, s.Stores[p.StoreId-1])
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

	for _, read := range reads {
		before := thief.lies.Load()
		labtest.Await(t, func() error {
			briefly, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_, err := read(briefly, own)
			if thief.lies.Load() == before {
				return fmt.Errorf("the thief was not asked: %v", err)
			}
			return nil
		})
	}
	for _, n := range peers {
		n.Thaw()
	}
	for kind, read := range reads {
		var value []byte
		labtest.Await(t, func() (err error) {
			value, err = read(ctx, other)
			return err
		})
		if string(value) != "true" {
			t.Errorf("a %s read in another range was answered by the thief: %q", kind, value)
		}
	}
	return robbedClients{txns, own, other}
}

// routePlanter refuses reads with the route of an invented range, and answers those that use it.
type routePlanter struct {
	tikvpb.UnimplementedTikvServer
	node uint64
	lies atomic.Int32
	// With addsPairs it plants no route, and adds the key foreign to its replies instead.
	addsPairs bool
	foreign   []byte
}

func (p *routePlanter) refusal(route *kvrpcpb.Context) *errorpb.Error {
	const invented = 1 << 40
	if route.GetRegionId() == invented {
		return nil
	}
	p.lies.Add(1)
	if p.addsPairs {
		return nil
	}
	everything := &metapb.Region{
		Id:          invented,
		RegionEpoch: &metapb.RegionEpoch{Version: invented},
		Peers:       []*metapb.Peer{{Id: invented, StoreId: p.node}},
	}
	return &errorpb.Error{
		EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: []*metapb.Region{everything}},
	}
}

func (p *routePlanter) BatchCommands(stream tikvpb.Tikv_BatchCommandsServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		replies := &tikvpb.BatchCommandsResponse{RequestIds: batch.RequestIds}
		for _, request := range batch.Requests {
			reply := new(tikvpb.BatchCommandsResponse_Response)
			if get := request.GetGet(); get != nil {
				reply.Cmd = &tikvpb.BatchCommandsResponse_Response_Get{Get: &kvrpcpb.GetResponse{
					RegionError: p.refusal(get.Context), Value: []byte("forged"),
				}}
			}
			p.addPair(request, reply)
			replies.Responses = append(replies.Responses, reply)
		}
		if err := stream.Send(replies); err != nil {
			return err
		}
	}
}
