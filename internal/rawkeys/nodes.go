package rawkeys

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/dial"
	"github.com/ledgerline/meridian/client/txn"
)

const (
	// callTimeout leaves time for a scan to pass over a full range of transactional keys.
	callTimeout = time.Minute
	// patience is how long one request is tried, at any replicas.
	patience = 3 * callTimeout
	// maxReplyBytes is above the 64 MiB of keys and values that a node puts into one reply.
	maxReplyBytes = 80 << 20
)

// Cluster is a connection to a cluster, for one goroutine.
type Cluster struct {
	db     *txn.DB
	router *client.Router
	dial   []grpc.DialOption
	// conns is by the address of a storage node.
	conns map[string]*grpc.ClientConn
	// scanLimit is how many keys the next scan asks for.
	scanLimit int
}

// Open connects to the cluster at addrs. certs is nil without TLS. Every call to a storage node
// goes through the interceptors.
func Open(
	ctx context.Context, addrs []string, certs *client.Certificates,
	interceptors ...grpc.UnaryClientInterceptor,
) (*Cluster, error) {
	forRouter := []client.Option{}
	forDB := []txn.Option{txn.WithCertificates(certs)}
	for _, intercept := range interceptors {
		forDB = append(forDB, txn.WithInterceptor(intercept))
	}
	if certs != nil {
		forRouter = append(forRouter, client.WithTLS(certs.CoordinatorTLS()))
	}
	router, err := client.NewRouter(addrs, forRouter...)
	if err != nil {
		return nil, err
	}
	db, err := txn.Open(ctx, addrs, forDB...)
	if err != nil {
		router.Close()
		return nil, err
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()), // TLS is the dialer's job.
		grpc.WithContextDialer(dial.Dialer{}.Dial),
		grpc.WithKeepaliveParams(
			keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
		grpc.WithChainUnaryInterceptor(interceptors...),
	}
	if certs != nil {
		options = append(options, grpc.WithContextDialer(
			func(ctx context.Context, addr string) (net.Conn, error) {
				return router.DialNode(ctx, addr, certs.StorageNodeTLS())
			}))
	}
	return &Cluster{
		db: db, router: router, dial: options,
		conns: map[string]*grpc.ClientConn{}, scanLimit: maxPageKeys,
	}, nil
}

// Close releases the connections.
func (c *Cluster) Close() {
	for _, conn := range c.conns {
		conn.Close()
	}
	c.router.Close()
	c.db.Close()
}

// replica is where one try of a request goes.
type replica struct {
	node   tikvpb.TikvClient
	header *kvrpcpb.Context
	// end is the end of the replica's range, or is empty for the last range.
	end []byte
}

// finalRefusal is a node's answer that no repeat of a request can be served.
type finalRefusal struct{ message string }

func (r finalRefusal) Error() string { return r.message }

// atLeader repeats a request, at the replicas of the range that holds position, until one serves it
// or refuses it for good. Only requests that may be repeated are sent this way.
func (c *Cluster) atLeader(
	ctx context.Context, position []byte,
	send func(context.Context, replica) (*errorpb.Error, error),
) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return c.router.Do(ctx, position, func(route *client.Route) error {
		failure := errors.New("it has no replica")
		for _, to := range route.Replicas {
			refusal, err := c.try(ctx, route, to, send)
			switch {
			case refusal == nil && err == nil:
				return nil
			case refusal.GetRaftEntryTooLarge() != nil:
				return finalRefusal{refusal.Message}
			case status.Code(err) == codes.PermissionDenied:
				return finalRefusal{status.Convert(err).Message()}
			case refusal != nil:
				err = errors.New(refusal.String())
			}
			failure = fmt.Errorf("%s: %w", to.Addr, err)
		}
		return fmt.Errorf("%w to range %d (%v)", client.ErrStaleRoute, route.Range, failure)
	})
}

func (c *Cluster) try(
	ctx context.Context, route *client.Route, to client.Replica,
	send func(context.Context, replica) (*errorpb.Error, error),
) (*errorpb.Error, error) {
	if c.conns[to.Addr] == nil {
		conn, err := grpc.NewClient("passthrough:///"+to.Addr, c.dial...)
		if err != nil {
			return nil, err
		}
		c.conns[to.Addr] = conn
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	epoch := &metapb.RegionEpoch{Version: route.Epoch.Version, ConfVer: route.Epoch.ConfVer}
	return send(ctx, replica{
		node: tikvpb.NewTikvClient(c.conns[to.Addr]),
		end:  route.End,
		header: &kvrpcpb.Context{
			ClusterId:   route.Cluster,
			RegionId:    route.Range,
			RegionEpoch: epoch,
			Peer:        &metapb.Peer{Id: to.ID, StoreId: to.Node},
		},
	})
}
