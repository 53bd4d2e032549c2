package txn

// This file gets a request to the leader of its range. Every request of the protocol can be
// repeated, so after any failure it is simply sent again, to the same replica or another.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/dial"
)

// RequestSource is in the context of every request to a storage node. It says that the request's
// timestamps are from Meridian's own client. It is a label, and no credential.
const RequestSource = "meridian-txn"

const (
	// callTimeout ends a call that is neither answered nor superseded (successor.go).
	callTimeout = 15 * time.Second

	// The pauses between tries double between these bounds.
	minPause = 2 * time.Millisecond
	maxPause = 128 * time.Millisecond

	// routePatience is how long a request keeps its route while the replicas elect a leader. A
	// lookup after each round would flood the coordinator whenever a busy node dies.
	routePatience = time.Second

	// maxLeaders is how many ranges' leaders are remembered.
	maxLeaders = 1 << 16
)

// target is the replica that one try goes to.
type target struct {
	route   *client.Route
	replica client.Replica
	node    tikvpb.TikvClient
	conn    *nodeConn
	db      *DB
}

func (db *DB) targetAt(route *client.Route, replica client.Replica) (target, error) {
	conn, err := db.nodes.at(replica.Addr)
	if err != nil {
		return target{}, err
	}
	return target{route, replica, tikvpb.NewTikvClient(conn.ClientConn), conn, db}, nil
}

// header returns the context for a request.
func (t target) header() *kvrpcpb.Context {
	epoch := t.route.Epoch
	return &kvrpcpb.Context{
		ClusterId:     t.route.Cluster,
		RegionId:      t.route.Range,
		RegionEpoch:   &metapb.RegionEpoch{Version: epoch.Version, ConfVer: epoch.ConfVer},
		Peer:          &metapb.Peer{Id: t.replica.ID, StoreId: t.replica.Node},
		RequestSource: RequestSource,
	}
}

// refusal is a range's word that a request has had no effect.
type refusal struct{ reason *errorpb.Error }

func (r refusal) Error() string { return cmp.Or(r.reason.Message, r.reason.String()) }

// isFinal says whether no repeat can help. Nodes give every such refusal as RaftEntryTooLarge.
func (r refusal) isFinal() bool { return r.reason.RaftEntryTooLarge != nil }

// lostCall is a call without an answer. It may have taken effect, or may yet do so.
type lostCall struct{ err error }

func (l lostCall) Error() string { return l.err.Error() }

func isLost(err error) bool { return errors.As(err, new(lostCall)) }

// call makes one call. Its error is a refusal or a lostCall, and comes with no reply.
func call[Request interface{ Size() int }, Reply interface{ GetRegionError() *errorpb.Error }](
	ctx context.Context, to target,
	method func(tikvpb.TikvClient, context.Context, Request, ...grpc.CallOption) (Reply, error),
	request Request,
) (Reply, error) {
	ctx, stop := withTimeLimit(ctx, callTimeout)
	defer stop()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer to.watchForSuccessor(ctx, cancel)()
	option, finishRouteCheck := to.beginRouteCheck()
	var reply Reply
	began := time.Now()
	err := to.conn.lanes.carry(ctx, request.Size(), func(ctx context.Context) (err error) {
		reply, err = method(to.node, ctx, request, option)
		return err
	})
	// A call that was given up before it was late says nothing about its node.
	if err == nil || ctx.Err() == nil || time.Since(began) >= lateCall {
		to.db.oracle.NoteCall(to.replica.Node, err == nil)
	}
	if err == nil {
		to.conn.isSuperseded.Store(false)
	}
	refused := refusal{reply.GetRegionError()}
	// Any other refusal only sends the request elsewhere, so it may come from anyone.
	if err == nil && (refused.reason == nil || refused.isFinal()) {
		// If this fails, the call counts as lost. An honest node may have carried it out just
		// before it gave the range up.
		err = finishRouteCheck(ctx)
	}
	var none Reply
	switch {
	case err != nil && ctx.Err() != nil:
		return none, lostCall{context.Cause(ctx)}
	case err != nil:
		return none, lostCall{err}
	case refused.reason != nil:
		return none, refused
	}
	return reply, nil
}

// locator finds the route for a request.
type locator func(context.Context) (*client.Route, error)

// atLeader calls try with one replica after another, for as long as it returns a refusal or a
// lostCall. The error that atLeader returns is neither, so calls of it can be nested.
func (db *DB) atLeader(
	ctx context.Context, locate locator, try func(context.Context, target) error,
) (err error) {
	ctx, cancel := withTimeLimit(ctx, patience)
	defer cancel()
	defer func() { err = blameTimeLimit(ctx, err) }()
	defer context.AfterFunc(db.life, cancel)()
	s := search{routeSince: time.Now()}
	var pauses backoff
	for {
		route, err := locate(ctx)
		if err != nil {
			return errors.Join(err, s.lastFailure)
		}
		if route.Cluster != db.oracle.Cluster() {
			return errors.New("timestamps and routes come from two clusters: check the addresses")
		}
		for _, replica := range route.Replicas {
			dial.Foresee(replica.Addr) // Any of them may be the next leader.
		}
		for s.untried = db.leaders.order(route); len(s.untried) > 0; {
			to, err := db.targetAt(route, s.untried[0])
			if err != nil {
				return err
			}
			err = try(ctx, to)
			if !isLost(err) && !errors.As(err, new(refusal)) {
				db.leaders.note(route, to.replica)
				return err
			}
			if mayRetry := s.fail(to, err); !mayRetry || ctx.Err() != nil {
				return errors.Join(ctx.Err(), s.lastFailure)
			}
		}
		db.leaders.forget(route)
		if s.endRound() {
			db.router.Forget(route)
		}
		if err := pauses.wait(ctx); err != nil {
			return errors.Join(err, s.lastFailure)
		}
	}
}

// search is the state of one request's search for its range's leader. In each round, it tries every
// replica at most once.
type search struct {
	untried []client.Replica
	// isKnown says that a replica has known the range in this round, and isStale that one has
	// contradicted the route.
	isKnown, isStale bool
	routeSince       time.Time
	lastFailure      error
}

// endRound says whether to look the route up again.
func (s *search) endRound() bool {
	mustLookUp := s.isStale || !s.isKnown || time.Since(s.routeSince) > routePatience
	if mustLookUp {
		s.routeSince = time.Now()
	}
	s.isKnown = false
	s.isStale = false
	return mustLookUp
}

// fail takes the refusal or the lostCall of the first untried replica.
func (s *search) fail(to target, err error) (mayRetry bool) {
	s.untried = s.untried[1:]
	s.lastFailure = fmt.Errorf("range %d at %s: %v", to.route.Range, to.replica.Addr, err)
	var lost lostCall
	if errors.As(err, &lost) {
		if errors.Is(lost.err, errFormerReplica) {
			s.isStale = true
			s.untried = nil
		}
		moveToFront(s.untried, successorIn(lost.err))
		return status.Code(lost.err) != codes.PermissionDenied
	}
	var refused refusal
	errors.As(err, &refused)
	switch reason := refused.reason; {
	case reason.NotLeader != nil:
		named := reason.NotLeader.Leader.GetStoreId()
		moveToFront(s.untried, named)
		s.isKnown = true
		s.isStale = s.isStale || (named != 0 && indexOf(to.route.Replicas, named) < 0)
	case reason.MaxTimestampNotSynced != nil:
		s.isKnown = true // The node cannot serve yet, and may hand the range over meanwhile.
	case reason.RegionNotFound != nil || reason.StoreNotMatch != nil:
		s.isStale = true // This replica is gone, but another may lead.
	default:
		s.isStale = true
		s.untried = nil
	}
	return !refused.isFinal()
}

func indexOf(replicas []client.Replica, node uint64) int {
	return slices.IndexFunc(replicas, func(r client.Replica) bool { return r.Node == node })
}

func moveToFront(replicas []client.Replica, node uint64) {
	if i := indexOf(replicas, node); i > 0 {
		replicas[0], replicas[i] = replicas[i], replicas[0]
	}
}

// leaders remembers the ranges that were last served by another node than their routes name first.
// So a change of leader needs no word from the coordinator.
type leaders struct {
	mu      sync.Mutex
	byRange map[uint64]uint64
}

// order returns a range's replicas, with the likely leader first.
func (l *leaders) order(route *client.Route) []client.Replica {
	replicas := slices.Clone(route.Replicas)
	l.mu.Lock()
	defer l.mu.Unlock()
	moveToFront(replicas, l.byRange[route.Range])
	return replicas
}

func (l *leaders) note(route *client.Route, served client.Replica) {
	if served == route.Replicas[0] {
		l.forget(route)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byRange == nil || len(l.byRange) >= maxLeaders {
		l.byRange = map[uint64]uint64{}
	}
	l.byRange[route.Range] = served.Node
}

func (l *leaders) forget(route *client.Route) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.byRange, route.Range)
}

// backoff is exponential, with jitter so that gateways do not retry in step.
type backoff struct{ pause time.Duration }

func (b *backoff) wait(ctx context.Context) error {
	b.pause = min(max(2*b.pause, minPause), maxPause)
	sleep(ctx, b.pause/2+rand.N(b.pause/2))
	return ctx.Err()
}
