package store

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/shape"
)

const testCluster = 7

// puppet is a coordinator with no planner and no judgement: it sends whatever commands a test gives it.
type puppet struct {
	pdpb.UnimplementedPDServer
	addr string

	mu      sync.Mutex
	fence   leadership.Fence
	lastID  uint64
	nodes   map[uint64]*metapb.Store
	stats   map[uint64]*pdpb.StoreStats
	known   map[uint64]leadership.Fence
	ranges  map[uint64]route
	streams map[chan *pdpb.RegionHeartbeatResponse]bool
}

// route is a range as last reported.
type route struct {
	shape.Shape
	leader, term  uint64
	pending, down []uint64
}

func (p *puppet) header() *pdpb.ResponseHeader {
	header := &pdpb.ResponseHeader{ClusterId: testCluster}
	if p.fence != (leadership.Fence{}) {
		pdext.SetFence(header, p.fence)
	}
	return header
}

func (p *puppet) refusal(why pdpb.ErrorType) *pdpb.ResponseHeader {
	return &pdpb.ResponseHeader{ClusterId: testCluster, Error: &pdpb.Error{Type: why}}
}

func (p *puppet) locked() (unlock func()) {
	p.mu.Lock()
	return p.mu.Unlock
}

// isPD says that it has no fence, and is blind to everything else that PD's protocol lacks.
func (p *puppet) isPD() bool {
	defer p.locked()()
	return p.fence == leadership.Fence{}
}

func (p *puppet) newID() uint64 {
	defer p.locked()()
	p.lastID++
	return p.lastID
}

func (p *puppet) GetMembers(context.Context, *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	defer p.locked()()
	self := &pdpb.Member{ClientUrls: []string{"http://" + p.addr}}
	return &pdpb.GetMembersResponse{Header: p.header(), Leader: self, Members: []*pdpb.Member{self}}, nil
}

func (p *puppet) AllocID(context.Context, *pdpb.AllocIDRequest) (*pdpb.AllocIDResponse, error) {
	return &pdpb.AllocIDResponse{Id: p.newID()}, nil
}

func (p *puppet) AskBatchSplit(_ context.Context, r *pdpb.AskBatchSplitRequest) (*pdpb.AskBatchSplitResponse, error) {
	answer := new(pdpb.AskBatchSplitResponse)
	for range r.SplitCount {
		ids := &pdpb.SplitID{NewRegionId: p.newID()}
		for range r.Region.Peers {
			ids.NewPeerIds = append(ids.NewPeerIds, p.newID())
		}
		answer.Ids = append(answer.Ids, ids)
	}
	return answer, nil
}

func (p *puppet) GetAllStores(context.Context, *pdpb.GetAllStoresRequest) (*pdpb.GetAllStoresResponse, error) {
	defer p.locked()()
	return &pdpb.GetAllStoresResponse{Stores: slices.Collect(maps.Values(p.nodes))}, nil
}

func (p *puppet) Bootstrap(_ context.Context, r *pdpb.BootstrapRequest) (*pdpb.BootstrapResponse, error) {
	defer p.locked()()
	if len(p.nodes) > 0 {
		return &pdpb.BootstrapResponse{Header: p.refusal(pdpb.ErrorType_ALREADY_BOOTSTRAPPED)}, nil
	}
	p.nodes[r.Store.Id], p.ranges[r.Region.Id] = r.Store, route{Shape: shape.Shape{Region: r.Region}}
	return &pdpb.BootstrapResponse{}, nil
}

func (p *puppet) PutStore(_ context.Context, r *pdpb.PutStoreRequest) (*pdpb.PutStoreResponse, error) {
	defer p.locked()()
	if p.nodes[r.Store.Id].GetPhysicallyDestroyed() {
		return &pdpb.PutStoreResponse{Header: p.refusal(pdpb.ErrorType_STORE_TOMBSTONE)}, nil
	}
	var join pdext.Join
	if p.fence != (leadership.Fence{}) {
		join = pdext.JoinOf(r.Store)
	}
	if old := p.nodes[join.Replaces]; old != nil {
		p.nodes[old.Id] = &metapb.Store{Id: old.Id, Address: old.Address, Labels: old.Labels, PhysicallyDestroyed: true}
	}
	p.nodes[r.Store.Id], p.lastID = r.Store, max(p.lastID, join.IDFloor)
	return &pdpb.PutStoreResponse{Header: p.header()}, nil
}

func (p *puppet) StoreHeartbeat(_ context.Context, r *pdpb.StoreHeartbeatRequest) (*pdpb.StoreHeartbeatResponse, error) {
	defer p.locked()()
	p.stats[r.Stats.StoreId] = r.Stats
	p.known[r.Stats.StoreId], _ = pdext.KnownFence(r.Header)
	return &pdpb.StoreHeartbeatResponse{Header: p.header()}, nil
}

func (p *puppet) GetRegionByID(_ context.Context, r *pdpb.GetRegionByIDRequest) (*pdpb.GetRegionResponse, error) {
	defer p.locked()()
	return &pdpb.GetRegionResponse{Region: p.ranges[r.RegionId].Region}, nil
}

func (p *puppet) BatchScanRegions(_ context.Context, r *pdpb.BatchScanRegionsRequest) (*pdpb.BatchScanRegionsResponse, error) {
	answer := new(pdpb.BatchScanRegionsResponse)
	for _, found := range p.routes() {
		if overlap(found.Region, &metapb.Region{StartKey: r.Ranges[0].StartKey, EndKey: r.Ranges[0].EndKey}) {
			answer.Regions = append(answer.Regions, &pdpb.Region{Region: found.Region})
		}
	}
	return answer, nil
}

func overlap(a, b *metapb.Region) bool {
	return shape.Below(a.StartKey, b.EndKey) && shape.Below(b.StartKey, a.EndKey)
}

func (p *puppet) routes() []route {
	defer p.locked()()
	return slices.SortedFunc(maps.Values(p.ranges), func(a, b route) int { return bytes.Compare(a.Region.StartKey, b.Region.StartKey) })
}

func (p *puppet) RegionHeartbeat(stream pdpb.PD_RegionHeartbeatServer) error {
	commands := make(chan *pdpb.RegionHeartbeatResponse, 256)
	p.mu.Lock()
	p.streams[commands] = true
	p.mu.Unlock()
	defer func() {
		defer p.locked()()
		delete(p.streams, commands)
		close(commands)
	}()
	go func() {
		for command := range commands {
			_ = stream.Send(command)
		}
	}()
	for {
		reports, err := stream.Recv()
		if err == nil && p.isPD() {
			reports.XXX_unrecognized = nil
		}
		if err == nil {
			err = pdext.Unpack(reports, p.note)
		}
		if err != nil {
			return err
		}
	}
}

func (p *puppet) note(r atlas.Range) {
	defer p.locked()()
	next := route{Shape: shape.Shape{Region: pdext.RegionOf(r.Clone()), Declared: uint64(r.Bytes)}, leader: uint64(r.Leader), term: r.Term}
	for _, replica := range r.Replicas {
		if replica.Pending {
			next.pending = append(next.pending, uint64(replica.Node))
		}
		if replica.DownSeconds > 0 {
			next.down = append(next.down, uint64(replica.Node))
		}
	}
	epoch := next.Region.RegionEpoch
	for id, old := range p.ranges {
		if id == next.Region.Id && (old.Past(epoch) || old.term > next.term) || overlap(old.Region, next.Region) && versionOf(old.Region) > epoch.Version {
			return
		}
	}
	maps.DeleteFunc(p.ranges, func(_ uint64, old route) bool { return overlap(old.Region, next.Region) })
	p.ranges[next.Region.Id] = next
}

// stamp addresses a command to a range as it was reported, from the present coordinator.
func (p *puppet) stamp(to route, command pdpb.RegionHeartbeatResponse) *pdpb.RegionHeartbeatResponse {
	defer p.locked()()
	command.Header, command.RegionId, command.RegionEpoch = p.header(), to.Region.Id, to.Region.RegionEpoch
	return &command
}

// send gives a command to every node, so that it finds the leader and any deposed one.
func (p *puppet) send(command *pdpb.RegionHeartbeatResponse) {
	defer p.locked()()
	for commands := range p.streams {
		select {
		case commands <- command:
		default:
		}
	}
}
