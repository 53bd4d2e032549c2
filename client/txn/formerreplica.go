package txn

// Under TLS, a node's answer is believed only if the node still had the range after the call began.
// The range's other replicas normally show that (package routecheck), and else the coordinator.

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/ledgerline/meridian/client/routecheck"
	"github.com/ledgerline/meridian/client/turn"
)

var errFormerReplica = errors.New("the coordinator no longer names this replica for these keys")

// beginRouteCheck is called before a call to t is sent, with the option that it returns. The
// answer may be believed if finish then returns nil.
func (t target) beginRouteCheck() (_ grpc.CallOption, finish func(context.Context) error) {
	if t.db.certs == nil {
		return grpc.EmptyCallOption{}, func(context.Context) error { return nil }
	}
	check := t.db.routeChecker.Begin(t.route, t.replica)
	server := new(peer.Peer)
	return grpc.Peer(server), func(ctx context.Context) error {
		return check.Await(ctx, nameOf(server), t.checkWithCoordinator)
	}
}

// checkWithCoordinator also renews the cached route. After a split it fails, since the new route
// says nothing of the other pieces.
func (t target) checkWithCoordinator(ctx context.Context) error {
	now, err := t.db.router.Refresh(ctx, t.route.Start)
	if err != nil {
		return err
	}
	if !bytes.Equal(now.End, t.route.End) || !slices.Contains(now.Replicas, t.replica) {
		return errFormerReplica
	}
	return nil
}

// askAboutRoutes is a routecheck.Ask.
func (db *DB) askAboutRoutes(
	ctx context.Context, addr string, question routecheck.Question,
) (_ []byte, name string, _ error) {
	conn, err := db.nodes.at(addr)
	if err != nil {
		return nil, "", err
	}
	if question.WantsPins {
		if _, err := db.Timestamp(ctx); err != nil {
			return nil, "", err
		}
	}
	question.Timestamp = db.newest.Load()
	request := &kvrpcpb.KvPair{Value: question.Encode()}
	reply := new(kvrpcpb.KvPair)
	server := new(peer.Peer)
	err = conn.Invoke(ctx, routecheck.Method, request, reply, grpc.Peer(server))
	return reply.Value, nameOf(server), err
}

// onlyTiKVCalls keeps an application's interceptor to the requests of TiKV's protocol.
func onlyTiKVCalls(intercept grpc.UnaryClientInterceptor) grpc.UnaryClientInterceptor {
	return func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if method == routecheck.Method || method == turn.Method {
			return invoke(ctx, method, request, reply, conn, options...)
		}
		return intercept(ctx, method, request, reply, conn, invoke, options...)
	}
}
