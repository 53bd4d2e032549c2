package register

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	pd "github.com/tikv/pd/client"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/port"
)

const callTimeout = time.Second

// route is a way to a register, kept until it is refused.
type route struct {
	node    tikvpb.TikvClient
	context *kvrpcpb.Context
	// patience is the unanswered calls that it may still have.
	patience int
}

// nodes is the connections that the clients share.
type nodes struct {
	routes pd.Client
	dialer port.Dialer

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
}

// lookUp routes to the range's leader, or now and then to any replica: one that does not lead must refuse.
func (n *nodes) lookUp(ctx context.Context, key []byte, random *rand.Rand) (*route, error) {
	found, err := n.routes.GetRegion(ctx, key)
	if err != nil || found == nil || len(found.Meta.GetPeers()) == 0 {
		return nil, errors.Join(err, errors.New("no route"))
	}
	replica := found.Leader
	if replica.GetStoreId() == 0 || random.IntN(4) == 0 {
		replica = found.Meta.Peers[random.IntN(len(found.Meta.Peers))]
	}
	node, err := n.routes.GetStore(ctx, replica.StoreId)
	if err != nil || node == nil {
		return nil, errors.Join(err, errors.New("no such node"))
	}
	conn, err := n.dial(node.Address)
	return &route{
		node:    tikvpb.NewTikvClient(conn),
		context: &kvrpcpb.Context{RegionId: found.Meta.Id, RegionEpoch: found.Meta.RegionEpoch, Peer: replica},
	}, err
}

func (n *nodes) dial(addr string) (*grpc.ClientConn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if conn := n.conns[addr]; conn != nil {
		return conn, nil
	}
	conn, err := n.dialer.GRPC(addr)
	if err == nil {
		n.conns[addr] = conn
	}
	return conn, err
}

func (n *nodes) close() {
	for _, conn := range n.conns {
		conn.Close()
	}
}

// client sends each operation once. Every second one is stubborn: it only reads, and stays with a silent node.
type client struct {
	nodes    *nodes
	keys     [][]byte
	random   *rand.Rand
	stubborn bool

	routes []*route // By register, like seen.
	seen   []value
	// written is its last value. No two writes have the same.
	written value
}

func newClient(number int, nodes *nodes, keys [][]byte, random *rand.Rand) *client {
	return &client{
		nodes: nodes, keys: keys, random: random, stubborn: number%2 == 1,
		routes: make([]*route, len(keys)), seen: make([]value, len(keys)), written: value(number),
	}
}

// operate does something to some register. It has not happened if it was refused, or was a read without an answer.
func (c *client) operate(ctx context.Context, began time.Time) (register int, op operation, happened bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	register = c.random.IntN(len(c.keys))
	if c.routes[register] == nil {
		route, err := c.nodes.lookUp(ctx, c.keys[register], c.random)
		if err != nil {
			return register, op, false
		}
		if c.routes[register] = route; c.stubborn {
			route.patience = 3
		}
	}
	route := c.routes[register]
	if !c.stubborn {
		op.kind = kind(c.random.IntN(int(kinds)))
	}
	if op.kind != get {
		c.written += clients
		op.write, op.expect = c.written, c.seen[register]
	}

	op.call = time.Since(began)
	refusal, err := c.send(ctx, route, c.keys[register], &op)
	op.done, op.unknown = time.Since(began), err != nil
	if err != nil {
		route.patience--
	}
	if refusal != nil || route.patience < 0 {
		c.routes[register] = nil
	}
	if refusal == nil && err == nil {
		c.seen[register] = op.after()
	}
	return register, op, refusal == nil && (err == nil || op.kind != get)
}

func (c *client) send(ctx context.Context, via *route, key []byte, op *operation) (*errorpb.Error, error) {
	switch {
	case op.kind == put:
		reply, err := via.node.RawPut(ctx, &kvrpcpb.RawPutRequest{Context: via.context, Key: key, Value: op.write.bytes()})
		return reply.GetRegionError(), err
	case op.kind == swap:
		reply, err := via.node.RawCompareAndSwap(ctx, &kvrpcpb.RawCASRequest{
			Context: via.context, Key: key, Value: op.write.bytes(),
			PreviousValue: op.expect.bytes(), PreviousNotExist: op.expect == empty,
		})
		op.read = parse(reply.GetPreviousValue())
		return reply.GetRegionError(), err
	case c.random.IntN(2) == 0:
		reply, err := via.node.RawGet(ctx, &kvrpcpb.RawGetRequest{Context: via.context, Key: key})
		op.read = parse(reply.GetValue())
		return reply.GetRegionError(), err
	}
	// A backward scan names no key that the range must hold, so only the epoch can expose a stale route.
	reply, err := via.node.RawScan(ctx, &kvrpcpb.RawScanRequest{
		Context: via.context, Reverse: true, StartKey: append(bytes.Clone(key), 0), EndKey: key, Limit: 1,
	})
	for _, pair := range reply.GetKvs() {
		op.read = parse(pair.Value)
	}
	return reply.GetRegionError(), err
}

func (v value) bytes() []byte { return strconv.AppendInt(nil, int64(v), 10) }

func parse(stored []byte) value {
	if len(stored) == 0 {
		return empty
	}
	n, err := strconv.ParseInt(string(stored), 10, 64)
	if err != nil {
		return garbled
	}
	return value(n)
}
