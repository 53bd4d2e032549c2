package torture

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/ledgerline/meridian/internal/lab/checks/wiretap"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// laidOutRanges is the number of ranges that a run starts with. They are few, so that the workloads
// meet every split, merge and move.
const laidOutRanges = 24

var (
	// The copy rates are high so that they are no excuse for a late recovery. One node may hold all
	// 192 MB of the ranges, and on a busy machine the planner throttles copies to a sixteenth of
	// their budget. Even so, these rates refill the node in 10 s.
	storeFlags  = []string{"--range-bytes", "8000000", "--copy-bytes-per-s", "320000000"}
	copyBudgets = map[string]string{"source.bytes_per_s": "320MB", "target.bytes_per_s": "320MB"}
	// shortWaits make the planner repair around nodes that are about to return. But they also make
	// it replace a replica that should have recovered by itself, which would hide that bug. So they
	// apply only in the second half of a run.
	shortWaits = map[string]string{"repair_wait": "2s", "rack_wait": "4s"}
)

// storage is the half of a run that needs storage nodes.
type storage struct {
	*run
	tap    *wiretap.Tap
	kv     map[*cluster.Node]tikvpb.TikvClient
	health map[*cluster.Node]grpc_health_v1.HealthClient
	// keys writes and reads single keys at chosen replicas, with the timestamps of clock.
	keys  *onekey.Client
	clock laggingClock
	paid  payments
	// churnMu is held while a step is being forged, and by whoever needs no step to be forged.
	churnMu sync.Mutex
	// waitsAreShort is set once shortWaits hold.
	waitsAreShort atomic.Bool
	// reported is the newest report of each range, and belongs to checkReport.
	reported map[rangemap.RangeID]rangemap.Range
}

// nodesByID maps the ID of each storage node to its machine. It leaves out the IDs that machines
// had before they lost their disks.
type nodesByID map[uint64]*cluster.Node

func (r *run) attachStorage(ctx context.Context) (err error) {
	s := &storage{
		run:      r,
		reported: map[rangemap.RangeID]rangemap.Range{},
		kv:       map[*cluster.Node]tikvpb.TikvClient{},
		health:   map[*cluster.Node]grpc_health_v1.HealthClient{},
	}
	s.keys = onekey.New(s.clock.next)
	for _, n := range r.cluster.Machines(cluster.Store) {
		conn, err := r.cluster.GRPC(n)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		s.kv[n] = tikvpb.NewTikvClient(conn)
		s.health[n] = grpc_health_v1.NewHealthClient(conn)
	}
	r.storage = s
	s.tap, err = wiretap.Attach(ctx, r.cluster, s.checkReport)
	return err
}

func (s *storage) nemesis() *nemesis {
	return &nemesis{
		run:          s.run,
		stream:       2,
		maxQuietTime: 3 * time.Second,
		nodes:        s.cluster.Stores,
		faults: slices.Concat(machineFaults, storageFaults, oldStateFaults,
			storeFaults, verdictFaults, ordinaryFaults, zoneFaults,
			hostileFaults()),
		victim: func(r *round) *cluster.Node { return r.oneOf(r.nodes) },
		recovered: func(ctx context.Context, since time.Duration) error {
			return errors.Join(s.allRangesHealthy(ctx), s.paid.madeSince(since, tellers/2))
		},
		// Any two nodes may share a range, so only one may lose its state in a round.
		mayLose: func(_ *cluster.Node, lost []*cluster.Node) bool { return len(lost) == 0 },
	}
}

// askLeader asks the coordinator's leader for every range and storage node.
func (s *storage) askLeader(ctx context.Context) ([]*pdpb.Region, []*metapb.Store, error) {
	leader, err := s.cluster.Leader(ctx)
	if err != nil {
		return nil, nil, err
	}
	f := s.frontends[leader]
	if err := s.clock.follow(ctx, f); err != nil {
		return nil, nil, err
	}
	stores, err := f.GetAllStores(ctx, &pdpb.GetAllStoresRequest{Header: f.header})
	ranges, err2 := f.BatchScanRegions(ctx, &pdpb.BatchScanRegionsRequest{
		Header: f.header,
		Ranges: []*pdpb.KeyRange{{}},
	})
	return ranges.GetRegions(), stores.GetStores(), errors.Join(err, err2)
}

// survey returns every range, and the machine of every storage node. The spare counts while it
// runs.
func (s *storage) survey(ctx context.Context) ([]*pdpb.Region, nodesByID, error) {
	ranges, stores, err := s.askLeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	newest := map[string]uint64{}
	for _, store := range stores {
		if store.State != metapb.StoreState_Tombstone && !store.PhysicallyDestroyed {
			newest[store.Address] = max(newest[store.Address], store.Id)
		}
	}
	nodes := nodesByID{}
	for _, n := range s.cluster.Machines(cluster.Store) {
		if id := newest[n.Addr]; id != 0 && (n != s.spares[cluster.Store] || n.Running()) {
			nodes[id] = n
		}
	}
	return ranges, nodes, nil
}

// serving fails unless a storage node's process has joined the cluster and takes requests.
func (s *storage) serving(ctx context.Context, n *cluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	answer, err := s.health[n].Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	if answer.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
		return fmt.Errorf("%s is not serving: %v %v", n.Name, answer.GetStatus(), err)
	}
	return nil
}

// allocID returns 0 if there is no leader to give one.
func (s *storage) allocID(ctx context.Context) uint64 {
	leader, err := s.cluster.Leader(ctx)
	if err != nil {
		return 0
	}
	answer, _ := s.frontends[leader].AllocID(ctx,
		&pdpb.AllocIDRequest{Header: s.frontends[leader].header})
	return answer.GetId()
}

// allRangesHealthy returns nil if the routes cover every key, and each range serves and has all of
// its replicas, so that it could lose any one node's disk.
func (s *storage) allRangesHealthy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for _, n := range s.cluster.Stores {
		if err := s.serving(ctx, n); err != nil {
			return err
		}
	}
	return s.everyRange(ctx, s.rangeHealthy)
}

// everyRange checks that the routes cover every key, and calls check for each range. It returns the
// error of the first range that fails, in the order of keys.
//
// The calls are concurrent because they share one deadline. On a crowded machine a read takes
// 200 ms, so reads made in turn would use up the deadline although every range serves.
func (s *storage) everyRange(
	ctx context.Context, check func(context.Context, *pdpb.Region, nodesByID) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	ranges, nodes, err := s.survey(ctx)
	if err != nil {
		return err
	}
	var covered []byte
	for _, r := range ranges {
		if !bytes.Equal(r.Region.StartKey, covered) {
			return fmt.Errorf("the routes go from %q to %q", covered, r.Region.StartKey)
		}
		covered = r.Region.EndKey
	}
	if len(ranges) == 0 || len(covered) > 0 {
		return fmt.Errorf("the routes end at %q", covered)
	}
	errs := make([]error, len(ranges))
	var checks sync.WaitGroup
	for i, r := range ranges {
		checks.Go(func() {
			if err := check(ctx, r, nodes); err != nil {
				errs[i] = fmt.Errorf("%w: %v", err, r)
			}
		})
	}
	checks.Wait()
	return cmp.Or(errs...)
}

func (s *storage) rangeHealthy(ctx context.Context, r *pdpb.Region, nodes nodesByID) error {
	if slices.ContainsFunc(nodesOf(r), func(id uint64) bool { return nodes[id] == nil }) {
		return errors.New("a range still counts on a lost disk")
	}
	if len(r.DownPeers) > 0 {
		return errors.New("a range has a replica that is down")
	}
	return s.rangeServes(ctx, r, nodes)
}

func (s *storage) rangeServes(ctx context.Context, r *pdpb.Region, nodes nodesByID) error {
	leader := nodes[r.Leader.GetStoreId()]
	if leader == nil {
		return errors.New("a range has no leader")
	}
	at := onekey.Replica{Node: s.kv[leader], Route: onekey.PastLocks(routeTo(r))}
	if _, err := s.keys.Get(ctx, at, firstKeyOf(r.Region)); err != nil {
		return fmt.Errorf("%s does not serve a range (%v)", leader.Name, err)
	}
	return nil
}

func routeTo(r *pdpb.Region) *kvrpcpb.Context {
	return &kvrpcpb.Context{
		RegionId:    r.Region.Id,
		RegionEpoch: r.Region.RegionEpoch,
		Peer:        r.Leader,
	}
}

// pauseInterference stops the forging of steps and the attacks on the members, until end is called.
func (s *storage) pauseInterference() (end func()) {
	s.churnMu.Lock()
	s.membersMu.Lock()
	return func() {
		s.membersMu.Unlock()
		s.churnMu.Unlock()
	}
}
