package store

import (
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// ranges is the way from clients' goroutines into the loop of whichever node the process is running.
type ranges struct {
	// mu is held for reading by every call, so that no snapshot outlives its database.
	mu   sync.RWMutex
	node *node
}

// serve takes nil once the node has stopped.
func (s *ranges) serve(n *node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.node = n
}

func (s *ranges) with(use func(*node) error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.node == nil {
		return errStopped
	}
	return use(s.node)
}

// Read implements kvapi.Ranges.
func (s *ranges) Read(ctx context.Context, route kvapi.Route, use func(pebble.Reader, mvcc.Range) (mvcc.Load, error)) error {
	return s.with(func(n *node) error {
		began := n.Machine.Now()
		v := n.view(ctx, route)
		if v.err != nil {
			return v.err
		}
		defer v.snapshot.Close()
		load, err := use(v.snapshot, v.data)
		n.meter.add(route.RegionId, load, mvcc.Load{}, n.Machine.Now()-began)
		return err
	})
}

func (n *node) view(ctx context.Context, route kvapi.Route) view {
	done := make(chan view, 1)
	if err := n.post(ctx, func() {
		if r, err := n.follow(route); err != nil {
			done <- view{err: err}
		} else {
			n.beginRead(r, read{route.RegionEpoch.GetVersion(), done})
		}
	}); err != nil {
		return view{err: err}
	}
	select { // Not on ctx: the round ends soon in any case, and its snapshot must be closed.
	case v := <-done:
		return v
	case <-n.stopped:
		if len(done) > 0 {
			return <-done
		}
		return view{err: errStopped}
	}
}

// Propose implements kvapi.Ranges.
func (s *ranges) Propose(ctx context.Context, route kvapi.Route, command []byte) (written mvcc.Result, err error) {
	err = s.with(func(n *node) error {
		began := n.Machine.Now()
		result := n.at(ctx, route, func(r *replica, finish func(outcome)) {
			n.propose(r, proposal{Version: route.RegionEpoch.GetVersion(), Write: command}, finish)
		})
		if written = result.written; result.err == nil {
			n.meter.add(route.RegionId, mvcc.Load{}, written.Load, n.Machine.Now()-began)
		}
		return result.err
	})
	return written, err
}

// Split implements kvapi.Ranges.
func (s *ranges) Split(ctx context.Context, route kvapi.Route, bounds [][]byte) (pieces []*metapb.Region, err error) {
	err = s.with(func(n *node) error {
		region, err := n.regionOf(ctx, route)
		if err != nil {
			return err
		}
		change, err := n.coordinator.leader().planSplit(ctx, region, n.id, bounds)
		if err != nil {
			return err
		}
		result := n.at(ctx, route, func(r *replica, finish func(outcome)) {
			n.beginStep(r, &step{change: change, fence: n.fence, finish: finish})
		})
		pieces = result.regions
		return result.err
	})
	return pieces, err
}

// Leading implements kvapi.Ranges.
func (s *ranges) Leading(position []byte) (route kvapi.Route, ok bool) {
	err := s.with(func(n *node) error {
		return n.call(context.Background(), func() {
			if r := n.replicaAt(position); r != nil && r.leads() {
				route = &kvrpcpb.Context{RegionId: r.id(), RegionEpoch: r.Region.RegionEpoch, Peer: r.self}
			}
		})
	})
	return route, err == nil && route != nil
}

func (s *ranges) stats(ctx context.Context) (stats *pdpb.StoreStats, err error) {
	err = s.with(func(n *node) error {
		stats, err = await(ctx, n, func(finish func(*pdpb.StoreStats)) { finish(n.stats()) })
		return err
	})
	return stats, err
}

// at has the loop act on the replica at the end of a route, and waits for the outcome.
func (n *node) at(ctx context.Context, route kvapi.Route, act func(r *replica, finish func(outcome))) outcome {
	result, err := await(ctx, n, func(finish func(outcome)) {
		if r, err := n.follow(route); err != nil {
			finish(outcome{err: err})
		} else {
			act(r, finish)
		}
	})
	if err != nil {
		return outcome{err: err}
	}
	return result
}

func (n *node) regionOf(ctx context.Context, route kvapi.Route) (*metapb.Region, error) {
	result := n.at(ctx, route, func(r *replica, finish func(outcome)) { finish(outcome{regions: []*metapb.Region{r.Region}}) })
	if result.err != nil {
		return nil, result.err
	}
	return result.regions[0], nil
}

// follow returns the replica at the end of a route, or the refusal from which a client will find a better one.
func (n *node) follow(route kvapi.Route) (*replica, error) {
	if node := route.GetPeer().GetStoreId(); node != n.id {
		return nil, refusal(errorpb.Error{StoreNotMatch: &errorpb.StoreNotMatch{RequestStoreId: node, ActualStoreId: n.id}})
	}
	r := n.replicas[route.RegionId]
	if r == nil {
		return nil, refusal(errorpb.Error{RegionNotFound: &errorpb.RegionNotFound{RegionId: route.RegionId}})
	}
	if !r.leads() || n.held(r) || !r.Majority(n.alive) {
		return nil, n.notLeader(r)
	}
	return r, n.checkVersion(r, route.RegionEpoch.GetVersion())
}

// checkVersion refuses a request that was routed by other bounds than the range now has.
func (n *node) checkVersion(r *replica, version uint64) error {
	if r.Frozen() || version != r.Region.RegionEpoch.Version {
		return n.staleRoute(r)
	}
	return nil
}

func (n *node) staleRoute(r *replica) error {
	// Of a frozen range it says nothing, which makes the client pause and ask the coordinator.
	var current []*metapb.Region
	if !r.Frozen() {
		current = append(current, r.Region)
		if next := n.replicaAt(r.Region.EndKey); next != nil && len(r.Region.EndKey) > 0 && next.leads() {
			current = append(current, next.Region)
		}
	}
	// Nor does it name a node that has yet to register: client-go would look it up, and give it up for good.
	current = slices.DeleteFunc(current, func(region *metapb.Region) bool {
		return slices.ContainsFunc(region.Peers, func(p *metapb.Peer) bool { return !n.mesh.Knows(p.StoreId) })
	})
	return refusal(errorpb.Error{EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: current}})
}

func (n *node) notLeader(r *replica) error {
	leader := r.Peer(r.Leader)
	if leader == r.self || leader != nil && !n.alive(leader) {
		leader = nil
	}
	return refusal(errorpb.Error{NotLeader: &errorpb.NotLeader{RegionId: r.id(), Leader: leader}})
}

func refusal(reason errorpb.Error) error { return &kvapi.Refusal{Reason: &reason} }
