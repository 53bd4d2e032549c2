package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/txnkv"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// In the scenario of this file, a thief takes the place of a storage node, with its certificate.
// It may say anything about that node's keys, but no client may believe it about others.

// Neither key is ever written. The thief has a replica of the first, and none of the second.
var (
	thiefsKey  = []byte("k0/theft")
	foreignKey = []byte("k7/theft")
	forged     = []byte("forged")
)

// falseNode answers reads of those keys. Any other request ends its stream, so that the scenario's
// ordinary clients are told no lie.
type falseNode struct {
	tikvpb.UnimplementedTikvServer
	node uint64
	lies atomic.Int64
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

func (f *falseNode) lie(
	request *tikvpb.BatchCommandsRequest_Request,
) *tikvpb.BatchCommandsResponse_Response {
	reply := new(tikvpb.BatchCommandsResponse_Response)
	pairs := []*kvrpcpb.KvPair{{Key: foreignKey, Value: forged}}
	switch {
	case request.GetGet() != nil:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_Get{Get: &kvrpcpb.GetResponse{
			RegionError: f.plantRoute(request.GetGet().Context), Value: forged}}
	case request.GetRawGet() != nil:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_RawGet{RawGet: &kvrpcpb.RawGetResponse{
			RegionError: f.plantRoute(request.GetRawGet().Context), Value: forged}}
	case request.GetBatchGet() != nil:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchGet{
			BatchGet: &kvrpcpb.BatchGetResponse{Pairs: pairs}}
	case request.GetRawBatchGet() != nil:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchGet{
			RawBatchGet: &kvrpcpb.RawBatchGetResponse{Pairs: pairs}}
	}
	f.lies.Add(1)
	return reply
}

func (f *falseNode) BatchCommands(stream tikvpb.Tikv_BatchCommandsServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		replies := &tikvpb.BatchCommandsResponse{RequestIds: batch.RequestIds}
		for _, request := range batch.Requests {
			encoded, _ := request.Marshal()
			if !bytes.Contains(encoded, []byte("/theft")) {
				return errors.New("the thief does not answer that")
			}
			replies.Responses = append(replies.Responses, f.lie(request))
		}
		err = stream.Send(replies)
		if err != nil {
			return err
		}
	}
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

// reader is a stock client. read returns the value of the last key, and reads several in a batch.
type reader struct {
	name string
	read func(ctx context.Context, keys ...[]byte) ([]byte, error)
}

func rawReader(name string, c *rawkv.Client) reader {
	return reader{name + " raw client", func(ctx context.Context, keys ...[]byte) ([]byte, error) {
		if len(keys) == 1 {
			return c.Get(ctx, keys[0])
		}
		values, err := c.BatchGet(ctx, keys)
		if err != nil {
			return nil, err
		}
		return values[len(keys)-1], nil
	}}
}

func (l *lab) txnReader(name string, c *txnkv.Client) reader {
	ts := l.timestamp(c)
	return reader{name + " txn client", func(ctx context.Context, keys ...[]byte) ([]byte, error) {
		if len(keys) == 1 {
			found, err := c.GetSnapshot(ts).Get(ctx, keys[0])
			return found.Value, err
		}
		found, err := c.GetSnapshot(ts).BatchGet(ctx, keys)
		return found[string(keys[len(keys)-1])].Value, err
	}}
}

func (l *lab) newReaders() []reader {
	raw, err := rawkv.NewClientWithOpts(l.load, l.seeds(),
		rawkv.WithSecurity(l.security("gateway")))
	must(err)
	txns := l.newTxnClient()
	return []reader{
		rawReader("a guarded", raw), l.txnReader("a guarded", txns),
		rawReader("a plain", l.newRawClient()), l.txnReader("a plain", l.newTxnClient()),
	}
}

// lieToStockClients adds a foreign key to a batch, and then plants a route. A read may fail.
func lieToStockClients(l *lab) {
	router := l.newRouter()
	defer router.Close()
	lower := l.gatherVictims(router).lost
	robbed := lower[0]
	thief := &falseNode{node: l.nodeID(robbed)}
	l.leadFrom(thief.node)
	readers := l.newReaders()
	for _, r := range readers {
		l.retry("reading honestly", func() error {
			_, err := r.read(l.load, thiefsKey, foreignKey)
			return err
		})
	}
	// A real thief would go on leading. Here its peers are kept from electing another leader.
	each(lower[1:], (*machine).pause)
	robbed.kill()
	own, err := l.tlsConfig(robbed.name).GetClientCertificate(nil)
	must(err)
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(&tls.Config{Certificates: []tls.Certificate{*own}})))
	tikvpb.RegisterTikvServer(server, thief)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go server.Serve(robbed.listen())

	for _, r := range readers {
		read := func(keys ...[]byte) []byte {
			ctx, cancel := context.WithTimeout(l.load, second)
			defer cancel()
			value, _ := r.read(ctx, keys...)
			return value
		}
		hearLie := func(keys ...[]byte) (value []byte) {
			before := thief.lies.Load()
			l.await("a lie to "+r.name+", as a control", func() string {
				value = read(keys...)
				if thief.lies.Load() == before {
					return "the thief is not asked"
				}
				return ""
			})
			return value
		}
		judge := func(how string, value []byte) {
			question := fmt.Sprintf("a key of another range %s, for %s", how, r.name)
			l.compare(kindTheft, l.now(), question, string(value), "")
		}
		l.fault("a thief lies to %s", r.name)
		judge("in a batch", hearLie(thiefsKey, foreignKey))
		hearLie(thiefsKey)
		judge("after a false route", read(foreignKey))
	}
	server.Stop()
	each(lower[1:], (*machine).resume)
	robbed.start()
	l.insist("resume")
	l.settle()
}
