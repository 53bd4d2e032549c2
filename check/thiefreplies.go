package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"os"
	"runtime"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// In the scenario of this file, a thief takes the place of a storage node, with its certificate.
// It may say anything about that node's keys, but no client may believe it about others.

// Neither key is ever written. The thief has a replica of the first, and none of the second.
var (
	thiefsKey  = []byte("k0/theft")
	foreignKey = []byte("k7/theft")
	forged     = []byte("forged")
)

// falseNode answers reads of those keys. Any other request fails, so that the scenario's
// ordinary clients are told no lie.
type falseNode struct {
	tikvpb.UnimplementedTikvServer
	node uint64
	lies atomic.Int64
	// While plantsRoutes is set, it answers with plantRoute, and not with a foreign key.
	plantsRoutes atomic.Bool
}

// plantRoute refuses a read with the route of an invented range, unless the read has that route.
func (f *falseNode) plantRoute(route *kvrpcpb.Context) *errorpb.Error {
	const invented = 1 << 40
	if route.GetRegionId() == invented {
		return nil
	}
	everything := []*metapb.Region{{
		Id:          invented,
		RegionEpoch: &metapb.RegionEpoch{Version: invented},
		Peers:       []*metapb.Peer{{Id: invented, StoreId: f.node}},
	}}
	return &errorpb.Error{EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: everything}}
}

var errNoLie = status.Error(codes.Unavailable, "the thief does not answer that")

func (f *falseNode) KvGet(_ context.Context, r *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	if len(r.Key) == 0 {
		return &kvrpcpb.GetResponse{}, nil // A client asks for this key to find the leader.
	}
	if !bytes.Contains(r.Key, []byte("/theft")) {
		return nil, errNoLie
	}
	f.lies.Add(1)
	return &kvrpcpb.GetResponse{RegionError: f.plantRoute(r.Context), Value: forged}, nil
}

func (f *falseNode) KvBatchGet(
	_ context.Context, r *kvrpcpb.BatchGetRequest,
) (*kvrpcpb.BatchGetResponse, error) {
	if !bytes.Contains(r.Keys[0], []byte("/theft")) {
		return nil, errNoLie
	}
	f.lies.Add(1)
	pairs := []*kvrpcpb.KvPair{{Key: foreignKey, Value: forged}}
	if f.plantsRoutes.Load() {
		pairs[0].Key = r.Keys[0]
		return &kvrpcpb.BatchGetResponse{RegionError: f.plantRoute(r.Context), Pairs: pairs}, nil
	}
	return &kvrpcpb.BatchGetResponse{Pairs: pairs}, nil
}

// listen takes the address of a machine whose server has ended. The thread that has entered the
// machine's network ends afterwards, because it stays locked.
func (m *machine) listen() (listener net.Listener) {
	network, err := os.Open("/run/netns/" + m.name)
	must(err)
	defer network.Close()
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := unix.Setns(int(network.Fd()), unix.CLONE_NEWNET)
		if err == nil {
			listener, err = net.Listen("tcp", m.addr())
		}
		done <- err
	}()
	must(<-done)
	return listener
}

// readLast returns the value of the last key. It reads several in a batch.
func readLast(ctx context.Context, snapshot *txn.Snapshot, keys ...[]byte) ([]byte, error) {
	if len(keys) == 1 {
		return snapshot.Get(ctx, keys[0])
	}
	found, err := snapshot.BatchGet(ctx, keys)
	return found[string(keys[len(keys)-1])], err
}

// lieToClient adds a foreign key to a batch, and then plants a route. A read may fail.
func lieToClient(l *lab) {
	router := l.newRouter()
	defer router.Close()
	lower := l.gatherVictims(router).lost
	robbed := lower[0]
	thief := &falseNode{node: l.nodeID(robbed)}
	l.leadFrom(thief.node)
	c := l.newDB()
	snapshot := c.Snapshot(client.Timestamp(l.timestamp(c)))
	l.retry("reading honestly", func() error {
		_, err := readLast(l.load, snapshot, thiefsKey, foreignKey)
		return err
	})
	// A real thief would go on leading. Here its peers are kept from electing another leader.
	each(lower[1:], (*machine).pause)
	robbed.kill()
	own, err := l.tlsConfig(robbed.name).GetClientCertificate(nil)
	must(err)
	server := grpc.NewServer()
	tikvpb.RegisterTikvServer(server, thief)
	config := &tls.Config{Certificates: []tls.Certificate{*own}}
	go server.Serve(tls.NewListener(robbed.listen(), config))

	read := func(keys ...[]byte) []byte {
		ctx, cancel := context.WithTimeout(l.load, longestStall) // It may try a paused peer first.
		defer cancel()
		value, _ := readLast(ctx, snapshot, keys...)
		return value
	}
	hearLie := func(keys ...[]byte) (value []byte) {
		before := thief.lies.Load()
		l.await("a lie, as a control", func() string {
			value = read(keys...)
			if thief.lies.Load() == before {
				return "the thief is not asked"
			}
			return ""
		})
		return value
	}
	judge := func(how string, value []byte) {
		l.compare(kindTheft, l.now(), "a key of another range "+how, string(value), "")
	}
	l.fault("a thief lies to a client")
	judge("in a batch", hearLie(thiefsKey, foreignKey))
	thief.plantsRoutes.Store(true)
	hearLie(thiefsKey)
	judge("after a false route", read(foreignKey))
	server.Stop()
	each(lower[1:], (*machine).resume)
	robbed.start()
	l.insist("resume")
	l.settle()
}
