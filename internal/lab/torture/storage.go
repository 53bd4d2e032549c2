package torture

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/wiretap"
)

// The ranges are few, so that the workloads meet every change. One node may hold all 192 MB of them, and on a busy
// machine the budgets shrink to a sixteenth. These still refill it in 10 s, so they are no excuse for a late recovery.
const laidOutRanges = 24

var (
	storeFlags = []string{"--range-bytes", "8000000", "--copy-bytes-per-s", "320000000"}
	budgets    = map[string]string{"source.bytes_per_s": "320MB", "target.bytes_per_s": "320MB"}
	// shortWaits have the planner repair around nodes that are about to return. They also have it replace a replica
	// that should have recovered by itself, and so they hold only in the second half of a run.
	shortWaits = map[string]string{"repair_wait": "2s", "rack_wait": "4s"}
)

// storage is the half of a run that needs storage nodes.
type storage struct {
	*run
	tap    *wiretap.Tap
	kv     map[*cluster.Node]tikvpb.TikvClient
	health map[*cluster.Node]grpc_health_v1.HealthClient
	// meddling is held while a step is forged, or to prevent that.
	meddling sync.Mutex
	// reported is the newest report of each range, and belongs to checkReport.
	reported map[atlas.RangeID]atlas.Range
}

// nodesByID leaves out the IDs that storage nodes had before they lost their disks.
type nodesByID map[uint64]*cluster.Node

func (r *run) attachStorage(ctx context.Context) (err error) {
	s := &storage{
		run: r, reported: map[atlas.RangeID]atlas.Range{},
		kv: map[*cluster.Node]tikvpb.TikvClient{}, health: map[*cluster.Node]grpc_health_v1.HealthClient{},
	}
	for _, n := range r.cluster.Stores {
		conn, err := r.cluster.GRPC(n)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		s.kv[n], s.health[n] = tikvpb.NewTikvClient(conn), grpc_health_v1.NewHealthClient(conn)
	}
	r.storage = s
	s.tap, err = wiretap.Attach(ctx, r.cluster, s.checkReport)
	return err
}

func (s *storage) nemesis() *nemesis {
	return &nemesis{
		run: s.run, stream: 2, calm: 3 * time.Second,
		nodes:     s.cluster.Stores,
		faults:    slices.Concat(machineFaults, storageFaults),
		victim:    func(r *round) *cluster.Node { return r.oneOf(r.nodes) },
		recovered: func(ctx context.Context, _ time.Duration) error { return s.whole(ctx) },
		// Any two nodes may share a range.
		mayLose: func(_ *cluster.Node, lost []*cluster.Node) bool { return len(lost) == 0 },
	}
}

// survey asks the coordinator's leader for every range and storage node.
func (s *storage) survey(ctx context.Context) ([]*pdpb.Region, nodesByID, error) {
	leader, err := s.cluster.Leader(ctx)
	if err != nil {
		return nil, nil, err
	}
	d := s.doors[leader]
	stores, err := d.GetAllStores(ctx, &pdpb.GetAllStoresRequest{Header: d.header})
	ranges, err2 := d.BatchScanRegions(ctx, &pdpb.BatchScanRegionsRequest{Header: d.header, Ranges: []*pdpb.KeyRange{{}}})
	if err := errors.Join(err, err2); err != nil {
		return nil, nil, err
	}
	newest := map[string]uint64{}
	for _, store := range stores.Stores {
		newest[store.Address] = max(newest[store.Address], store.Id)
	}
	nodes := nodesByID{}
	for _, n := range s.cluster.Stores {
		if id := newest[n.Addr]; id != 0 {
			nodes[id] = n
		}
	}
	return ranges.Regions, nodes, nil
}

// allocID returns 0 if there is no leader to give one.
func (s *storage) allocID(ctx context.Context) uint64 {
	leader, err := s.cluster.Leader(ctx)
	if err != nil {
		return 0
	}
	answer, _ := s.doors[leader].AllocID(ctx, &pdpb.AllocIDRequest{Header: s.doors[leader].header})
	return answer.GetId()
}

// whole holds once the routes cover every key, and each range serves and could lose any one node's disk.
func (s *storage) whole(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for n, health := range s.health {
		answer, err := health.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		if answer.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
			return fmt.Errorf("%s is not serving: %v %v", n.Name, answer.GetStatus(), err)
		}
	}
	return s.everyRange(ctx, s.rangeWhole)
}

func (s *storage) everyRange(ctx context.Context, check func(context.Context, *pdpb.Region, nodesByID) error) error {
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
		if err := check(ctx, r, nodes); err != nil {
			return fmt.Errorf("%w: %v", err, r)
		}
	}
	if len(ranges) == 0 || len(covered) > 0 {
		return fmt.Errorf("the routes end at %q", covered)
	}
	return nil
}

func (s *storage) rangeWhole(ctx context.Context, r *pdpb.Region, nodes nodesByID) error {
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
	read, err := s.kv[leader].RawGet(ctx, &kvrpcpb.RawGetRequest{Context: routeTo(r), Key: firstKeyOf(r)})
	if err != nil || read.RegionError != nil {
		return fmt.Errorf("%s does not serve a range (%v %v)", leader.Name, read.GetRegionError(), err)
	}
	return nil
}

func routeTo(r *pdpb.Region) *kvrpcpb.Context {
	return &kvrpcpb.Context{RegionId: r.Region.Id, RegionEpoch: r.Region.RegionEpoch, Peer: r.Leader}
}

// firstKeyOf is a raw key in the range that no workload uses.
func firstKeyOf(r *pdpb.Region) []byte { return append(slices.Clone(r.Region.StartKey), 0) }

// ceasefire stops the forging of steps and the attacks on the members, until end is called.
func (s *storage) ceasefire() (end func()) {
	s.meddling.Lock()
	s.truce.Lock()
	return func() {
		s.truce.Unlock()
		s.meddling.Unlock()
	}
}
