package store

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/version"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const testCluster = 7

// fakeCoordinator is a coordinator with no planner and no judgement: it sends whatever commands a
// test gives it.
type fakeCoordinator struct {
	// advice has the fields of package guidance for every heartbeat's answer.
	advice pdext.HeartbeatReply

	// cutOff has the IDs of the nodes whose heartbeats do not arrive.
	cutOff sync.Map
	// unanswered has the IDs of the nodes about which GetStore gives no answer.
	unanswered sync.Map
	// beforeGetStore has, by node ID, a func() that runs before GetStore answers about it.
	beforeGetStore sync.Map
	// beforeProbe has, by node ID, a func() bool that says whether its probe to the log is lost.
	beforeProbe sync.Map
	// beforeHeartbeat has, by node ID, a func() that runs before its heartbeat is answered.
	beforeHeartbeat sync.Map
	// afterGrant has, by node ID, a func() bool that says whether the answer to a grant is lost.
	afterGrant sync.Map
	// drained has the IDs of the nodes that it refuses as removed, and retired those of them that
	// have said that they will not return.
	drained, retired sync.Map
	// hasSlowOracle makes it give nodes each timestamp after a pause, and by the wall clock.
	// Otherwise the oracle's time stands still, so that no request shows a node that time passes.
	hasSlowOracle atomic.Bool
	// leftovers has, by node ID, the pdext.Leftovers of its last heartbeat.
	leftovers sync.Map
	// keys is the tests' client, which takes its timestamps from issue.
	keys *onekey.Client
	pdpb.UnimplementedPDServer
	addr string

	mu      sync.Mutex
	fence   leadership.Fence
	lastID  uint64
	lastTS  uint64
	nodes   map[uint64]*metapb.Store
	stats   map[uint64]*pdpb.StoreStats
	known   map[uint64]leadership.Fence
	ranges  map[uint64]route
	unheard map[uint64]rangemap.Unheard
	streams map[chan *pdpb.RegionHeartbeatResponse]bool

	// rebuildTime is what it tells a node that registers.
	rebuildTime atomic.Uint64
	// formatLevel is the active one. It is the newest unless a test sets it before the nodes start.
	formatLevel int

	seating fakeSeating

	// It grants an incarnation to whoever asks, even while the holder is alive.
	grants map[uint64]incarnation.Record
	stamps map[uint64]incarnation.Stamp
	marks  map[uint64]notary.Mark
	// forgetful keeps no stamps and no clean shutdowns, which leaves old disks to rollback markers
	// and peers.
	forgetful bool
	// unplugged is the addresses of nodes that are losing power, and so cannot shut down cleanly.
	unplugged map[string]bool
}

func newFakeCoordinator(addr string, fence leadership.Fence) *fakeCoordinator {
	p := &fakeCoordinator{
		lastTS:  uint64(timestamp.At(time.Now().UnixMilli())),
		addr:    addr,
		fence:   fence,
		nodes:   map[uint64]*metapb.Store{},
		stats:   map[uint64]*pdpb.StoreStats{},
		known:   map[uint64]leadership.Fence{},
		ranges:  map[uint64]route{},
		unheard: map[uint64]rangemap.Unheard{},
		streams: map[chan *pdpb.RegionHeartbeatResponse]bool{},

		formatLevel: version.MaxFormatLevel,

		grants:    map[uint64]incarnation.Record{},
		stamps:    map[uint64]incarnation.Stamp{},
		marks:     map[uint64]notary.Mark{},
		unplugged: map[string]bool{},
	}
	p.keys = onekey.New(func(context.Context) (uint64, error) { return p.issue(), nil })
	return p
}

// route is a range as last reported.
type route struct {
	rangedesc.Descriptor
	leader, term  uint64
	pending, down []uint64
	report        rangemap.Range
}

func (p *fakeCoordinator) header() *pdpb.ResponseHeader {
	header := &pdpb.ResponseHeader{ClusterId: testCluster}
	if p.fence != (leadership.Fence{}) {
		protocol.SetFence(header, p.fence)
	}
	return header
}

func (p *fakeCoordinator) refusal(why pdpb.ErrorType) *pdpb.ResponseHeader {
	return &pdpb.ResponseHeader{ClusterId: testCluster, Error: &pdpb.Error{Type: why}}
}

func (p *fakeCoordinator) locked() (unlock func()) {
	p.mu.Lock()
	return p.mu.Unlock
}

func (p *fakeCoordinator) setFormatLevel(level int) {
	defer p.locked()()
	p.formatLevel = level
}

// isPD says that it has no fence, and is blind to everything else that PD's protocol lacks.
func (p *fakeCoordinator) isPD() bool {
	defer p.locked()()
	return p.fence == leadership.Fence{}
}

func (p *fakeCoordinator) newID() uint64 {
	defer p.locked()()
	p.lastID++
	return p.lastID
}

func (p *fakeCoordinator) GetMembers(
	context.Context, *pdpb.GetMembersRequest,
) (*pdpb.GetMembersResponse, error) {
	defer p.locked()()
	self := &pdpb.Member{ClientUrls: []string{"http://" + p.addr}}
	return &pdpb.GetMembersResponse{
		Header:  p.header(),
		Leader:  self,
		Members: []*pdpb.Member{self},
	}, nil
}

func (p *fakeCoordinator) AllocID(
	context.Context, *pdpb.AllocIDRequest,
) (*pdpb.AllocIDResponse, error) {
	return &pdpb.AllocIDResponse{Id: p.newID()}, nil
}

func (p *fakeCoordinator) AskBatchSplit(
	_ context.Context, r *pdpb.AskBatchSplitRequest,
) (*pdpb.AskBatchSplitResponse, error) {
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

func (p *fakeCoordinator) GetAllStores(
	context.Context, *pdpb.GetAllStoresRequest,
) (*pdpb.GetAllStoresResponse, error) {
	defer p.locked()()
	return &pdpb.GetAllStoresResponse{Stores: slices.Collect(maps.Values(p.nodes))}, nil
}

func (p *fakeCoordinator) Bootstrap(
	_ context.Context, r *pdpb.BootstrapRequest,
) (*pdpb.BootstrapResponse, error) {
	defer p.locked()()
	if len(p.nodes) > 0 {
		return &pdpb.BootstrapResponse{Header: p.refusal(pdpb.ErrorType_ALREADY_BOOTSTRAPPED)}, nil
	}
	p.nodes[r.Store.Id] = r.Store
	p.ranges[r.Region.Id] = route{Descriptor: rangedesc.Descriptor{Region: r.Region}}
	return &pdpb.BootstrapResponse{}, nil
}

func (p *fakeCoordinator) PutStore(
	_ context.Context, r *pdpb.PutStoreRequest,
) (*pdpb.PutStoreResponse, error) {
	defer p.locked()()
	if protocol.IsRetired(r.Store) && pdext.DecodeRegistration(r).Claim.End != 0 {
		p.retired.Store(r.Store.Id, true)
		return &pdpb.PutStoreResponse{Header: p.header()}, nil
	}
	_, isDrained := p.drained.Load(r.Store.Id)
	if isDrained || p.nodes[r.Store.Id].GetPhysicallyDestroyed() {
		return &pdpb.PutStoreResponse{Header: p.refusal(pdpb.ErrorType_STORE_TOMBSTONE)}, nil
	}
	var join protocol.Join
	var claim pdext.Claim
	if p.fence != (leadership.Fence{}) {
		join = protocol.JoinOf(r.Store)
		claim = pdext.DecodeRegistration(r).Claim
	}
	id := r.Store.Id
	answer := &pdpb.PutStoreResponse{Header: p.header()}
	if claim.End != 0 {
		if !p.forgetful && !p.unplugged[r.Store.Address] {
			p.noteStamp(id, claim.Stamp)
			p.grants[id] = p.grants[id].Released(claim.Incarnation, claim.End)
		}
		return answer, nil
	}
	if claim.AsksForGrant() {
		p.grants[id] = p.grants[id].Granted(p.fence.Generation, claim.Incarnation.Run, claim.Above)
		if hook, ok := p.afterGrant.Load(id); ok && hook.(func() bool)() {
			return nil, context.Canceled
		}
	}
	if old := p.nodes[join.Replaces]; old != nil && old.Address == r.Store.Address {
		p.nodes[old.Id] = &metapb.Store{
			Id:                  old.Id,
			Address:             old.Address,
			Labels:              old.Labels,
			PhysicallyDestroyed: true,
		}
	}
	p.nodes[r.Store.Id] = r.Store
	p.lastID = max(p.lastID, join.IDFloor)
	if claim.AsksForGrant() {
		answer.XXX_unrecognized = pdext.RegistrationReply{
			Grant: p.grants[id].Grant, FormatLevel: p.formatLevel,
			RebuildTime: p.rebuildTime.Load(), Seating: p.seatingOf(id),
		}.Encode()
	}
	return answer, nil
}

func (p *fakeCoordinator) noteStamp(node uint64, stamp incarnation.Stamp) {
	if !p.forgetful && !p.grants[node].Incarnation.Supersedes(stamp.Incarnation) {
		p.stamps[node] = p.stamps[node].Updated(stamp)
	}
}

// holding is what the fake coordinator adds to an answer about a node.
func (p *fakeCoordinator) holding(node uint64) []byte {
	if p.fence == (leadership.Fence{}) {
		return nil
	}
	holding := pdext.Holding{Incarnation: p.grants[node].Incarnation, Stamp: p.stamps[node]}
	return pdext.AppendHolding(nil, holding)
}

func (p *fakeCoordinator) forget() {
	defer p.locked()()
	p.forgetful = true
	clear(p.stamps)
}

func (p *fakeCoordinator) unplug(addr string, unplugged bool) {
	defer p.locked()()
	p.unplugged[addr] = unplugged
}

func (p *fakeCoordinator) GetStore(
	_ context.Context, r *pdpb.GetStoreRequest,
) (*pdpb.GetStoreResponse, error) {
	if probe, isProbe := pdext.NotaryProbeOf(r); isProbe {
		if _, cut := p.unanswered.Load(r.Header.SenderId); cut {
			return nil, context.DeadlineExceeded
		}
		if isLost, ok := p.beforeProbe.Load(r.StoreId); ok && isLost.(func() bool)() {
			return nil, context.DeadlineExceeded
		}
		return p.notarize(r.StoreId, probe), nil
	}
	if _, cut := p.unanswered.Load(r.StoreId); cut {
		return nil, context.DeadlineExceeded
	}
	if hook, ok := p.beforeGetStore.Load(r.StoreId); ok {
		hook.(func())()
	}
	defer p.locked()()
	answer := &pdpb.GetStoreResponse{Header: p.header(), Store: p.nodes[r.StoreId]}
	answer.XXX_unrecognized = p.holding(r.StoreId)
	return answer, nil
}

// notarize fills the seat of the coordinator's log.
func (p *fakeCoordinator) notarize(node uint64, probe notary.Probe) *pdpb.GetStoreResponse {
	defer p.locked()()
	if p.nodes[node] == nil || isGone(p.nodes[node]) {
		return &pdpb.GetStoreResponse{Header: p.refusal(pdpb.ErrorType_UNKNOWN)}
	}
	held, ok := probe.Accept(p.marks[node])
	p.marks[node] = held
	answer := &pdpb.GetStoreResponse{Header: p.header()}
	pdext.SetNotaryAnswer(answer,
		notary.Answer{Number: probe.Number, IsAccepted: ok, Held: held, Era: p.fence.Generation})
	return answer
}

func (p *fakeCoordinator) StoreHeartbeat(
	_ context.Context, r *pdpb.StoreHeartbeatRequest,
) (*pdpb.StoreHeartbeatResponse, error) {
	if _, cut := p.cutOff.Load(r.Stats.StoreId); cut {
		return nil, context.DeadlineExceeded
	}
	if hook, ok := p.beforeHeartbeat.Load(r.Stats.StoreId); ok {
		hook.(func())()
	}
	defer p.locked()()
	if _, isDrained := p.drained.Load(r.Stats.StoreId); isDrained {
		return &pdpb.StoreHeartbeatResponse{Header: p.refusal(pdpb.ErrorType_STORE_TOMBSTONE)}, nil
	}
	h := pdext.DecodeHeartbeat(r)
	p.stats[r.Stats.StoreId] = r.Stats
	p.leftovers.Store(r.Stats.StoreId, h.Leftovers)
	p.known[r.Stats.StoreId], _ = protocol.KnownFence(r.Header)
	answer := &pdpb.StoreHeartbeatResponse{Header: p.header()}
	id := r.Stats.StoreId
	reply := pdext.HeartbeatReply{
		Holding: pdext.HoldingIn(p.holding(id)), FormatLevel: p.formatLevel,
	}
	p.noteStamp(id, h.Stamp)
	p.seating.table.NoteUnreachable(id, h.Unreachable)
	reply.Letters = p.seating.table.Exchange(id, h.Letters)
	p.reviewSeats(id, h.Consent)
	reply.Seating = p.seatingOf(id)
	reply.Leaders = p.advice.Leaders
	reply.CatchUpBytesPerS = p.advice.CatchUpBytesPerS
	reply.CatchUpBytesOut = p.advice.CatchUpBytesOut
	reply.CatchUpBytesIn = p.advice.CatchUpBytesIn
	reply.VotersBehind = p.advice.VotersBehind
	if p.fence != (leadership.Fence{}) {
		answer.XXX_unrecognized = reply.Encode()
	}
	return answer, nil
}

func (p *fakeCoordinator) GetRegion(
	_ context.Context, r *pdpb.GetRegionRequest,
) (*pdpb.GetRegionResponse, error) {
	answer := new(pdpb.GetRegionResponse)
	for _, found := range p.routes() {
		if found.Contains(r.RegionKey) {
			answer.Region = found.Region
		}
	}
	return answer, nil
}

func (p *fakeCoordinator) GetRegionByID(
	_ context.Context, r *pdpb.GetRegionByIDRequest,
) (*pdpb.GetRegionResponse, error) {
	defer p.locked()()
	return &pdpb.GetRegionResponse{Region: p.ranges[r.RegionId].Region}, nil
}

func (p *fakeCoordinator) BatchScanRegions(
	_ context.Context, r *pdpb.BatchScanRegionsRequest,
) (*pdpb.BatchScanRegionsResponse, error) {
	answer := new(pdpb.BatchScanRegionsResponse)
	for _, found := range p.routes() {
		if overlap(found.Region, &metapb.Region{
			StartKey: r.Ranges[0].StartKey,
			EndKey:   r.Ranges[0].EndKey,
		}) {
			answer.Regions = append(answer.Regions, &pdpb.Region{Region: found.Region})
		}
	}
	return answer, nil
}

func overlap(a, b *metapb.Region) bool {
	return model.BeforeEnd(a.StartKey, b.EndKey) && model.BeforeEnd(b.StartKey, a.EndKey)
}

func (p *fakeCoordinator) routes() []route {
	defer p.locked()()
	routes := slices.SortedFunc(maps.Values(p.ranges), func(a, b route) int {
		return bytes.Compare(a.Region.StartKey, b.Region.StartKey)
	})
	for i, r := range routes {
		routes[i] = p.withUnheard(r)
	}
	return routes
}

// withUnheard adds to a route what its leader's node has said of its peers.
func (p *fakeCoordinator) withUnheard(r route) route {
	for _, peer := range r.Region.GetPeers() {
		isUnheard := p.unheard[r.leader].SecondsOf(rangemap.NodeID(peer.StoreId)) > 0
		if isUnheard && !slices.Contains(r.down, peer.StoreId) {
			r.down = append(slices.Clip(r.down), peer.StoreId)
		}
	}
	return r
}

func (p *fakeCoordinator) noteUnheard(message *pdpb.RegionHeartbeatRequest) {
	if node, list, _ := protocol.UnheardOf(message); node != 0 {
		defer p.locked()()
		p.unheard[uint64(node)] = list
	}
}

func (p *fakeCoordinator) RegionHeartbeat(stream pdpb.PD_RegionHeartbeatServer) error {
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
			p.noteUnheard(reports)
			p.confirm(reports, commands)
			err = protocol.Unpack(reports, p.note)
		}
		if err == nil && protocol.SerialOf(reports) != 0 {
			commands <- p.receiptFor(reports)
		}
		if err != nil {
			return err
		}
	}
}

func (p *fakeCoordinator) receiptFor(
	pack *pdpb.RegionHeartbeatRequest,
) *pdpb.RegionHeartbeatResponse {
	defer p.locked()()
	receipt := &pdpb.RegionHeartbeatResponse{Header: p.header()}
	protocol.SetReceipt(receipt, protocol.SerialOf(pack))
	return receipt
}

// confirm answers a digest from a view of all that the fake coordinator has been told.
func (p *fakeCoordinator) confirm(
	message *pdpb.RegionHeartbeatRequest, answers chan<- *pdpb.RegionHeartbeatResponse,
) {
	node, digest, _ := protocol.DigestOf(message)
	itemizer, items, _ := protocol.ItemsOf(message)
	if digest == nil && items == nil {
		return
	}
	node = max(node, itemizer)
	defer p.locked()()
	view := rangemap.New()
	view.PutNode(rangemap.NodeRecord{ID: node}, 0)
	for id := range p.nodes {
		view.PutNode(rangemap.NodeRecord{ID: rangemap.NodeID(id)}, 0)
	}
	for _, known := range p.ranges {
		view.Learn(known.report)
	}
	answer := &pdpb.RegionHeartbeatResponse{Header: p.header()}
	if digest != nil {
		differing, _ := view.ConfirmDigest(node, digest, 0)
		protocol.SetDiffering(answer, differing)
		protocol.InviteItems(answer)
	} else {
		unconfirmed, _ := view.ConfirmItems(node, items, 0)
		protocol.SetUnconfirmed(answer, unconfirmed)
	}
	select {
	case answers <- answer:
	default:
	}
}

func (p *fakeCoordinator) note(r rangemap.Range) {
	defer p.locked()()
	next := route{
		Descriptor: rangedesc.Descriptor{
			Region:   protocol.RegionOf(r.Clone()),
			Declared: uint64(r.Bytes),
		},
		leader: uint64(r.Leader),
		term:   r.Term,
	}
	next.report = r.Clone()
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
		if (id == next.Region.Id && (old.IsPast(epoch) || old.term > next.term)) ||
			(overlap(old.Region, next.Region) && versionOf(old.Region) > epoch.Version) {
			return
		}
	}
	maps.DeleteFunc(p.ranges, func(_ uint64, old route) bool {
		return overlap(old.Region, next.Region)
	})
	p.ranges[next.Region.Id] = next
}

// stamp addresses a command to a range as it was reported, from the present coordinator.
func (p *fakeCoordinator) stamp(
	to route, command pdpb.RegionHeartbeatResponse,
) *pdpb.RegionHeartbeatResponse {
	defer p.locked()()
	command.Header = p.header()
	command.RegionId = to.Region.Id
	command.RegionEpoch = to.Region.RegionEpoch
	return &command
}

// send gives a command to every node, so that it finds the leader and any deposed one.
func (p *fakeCoordinator) send(command *pdpb.RegionHeartbeatResponse) {
	defer p.locked()()
	for commands := range p.streams {
		select {
		case commands <- command:
		default:
		}
	}
}

// issue returns a new timestamp. The one after it is the caller's too.
func (p *fakeCoordinator) issue() uint64 {
	defer p.locked()()
	if p.hasSlowOracle.Load() {
		p.lastTS = max(p.lastTS, uint64(timestamp.At(time.Now().UnixMilli())))
	}
	p.lastTS += 2
	return p.lastTS
}

func (p *fakeCoordinator) Tso(stream pdpb.PD_TsoServer) error {
	if p.hasSlowOracle.Load() {
		time.Sleep(200 * time.Millisecond)
	}
	ts := timestamp.Timestamp(p.issue())
	logical := int64(ts - timestamp.At(ts.Millis()))
	return stream.Send(&pdpb.TsoResponse{
		Count: 1, Timestamp: &pdpb.Timestamp{Physical: ts.Millis(), Logical: logical},
	})
}
