package hostile

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// These attacks lie to the coordinator. The attacker's nodes hold no replica.

// register makes a storage node that belongs to the attacker, and returns its ID or 0.
func (p *Peer) register(coordinator pdpb.PDClient, addr string, join protocol.Join) uint64 {
	id, _ := coordinator.AllocID(p.ctx, &pdpb.AllocIDRequest{Header: p.header()})
	node := &metapb.Store{Id: id.GetId(), Address: addr}
	protocol.SetJoin(node, join)
	if !p.putStore(coordinator, node) {
		return 0
	}
	return node.Id
}

// registerUntilAccepted is for an attack that can do nothing without a node. One attempt is not
// enough, since a busy machine has elections. All attempts use one ID, because one that seems to
// have failed may have taken the address.
func (p *Peer) registerUntilAccepted(coordinator pdpb.PDClient, addr string) uint64 {
	node := &metapb.Store{Address: addr}
	protocol.SetJoin(node, protocol.Join{})
	for began := time.Now(); ; {
		if node.Id == 0 {
			id, _ := coordinator.AllocID(p.ctx, &pdpb.AllocIDRequest{Header: p.header()})
			node.Id = id.GetId()
		}
		if node.Id != 0 && p.putStore(coordinator, node) {
			return node.Id
		}
		if time.Since(began) > maxBuildUp || !machine.Sleep(p.ctx, retryPause) {
			return 0
		}
	}
}

func (p *Peer) putStore(coordinator pdpb.PDClient, node *metapb.Store) (accepted bool) {
	request := &pdpb.PutStoreRequest{Header: p.header(), Store: node}
	answer, err := coordinator.PutStore(p.ctx, request)
	return err == nil && answer.Header.GetError() == nil
}

// registerFalsely floods the coordinator with nodes, or claims to be or to replace the honest ones.
func (p *Peer) registerFalsely() string {
	coordinator := pdpb.NewPDClient(p.grpc(p.Leader))
	if p.random.IntN(3) == 0 {
		const nodes = 200
		p.running.Go(func() {
			for i := range nodes {
				p.register(coordinator, deadAddr(i), protocol.Join{})
				p.acted()
			}
		})
		return "a flood of nodes"
	}
	p.repeat(10*retryPause, func(random *rand.Rand) {
		victim := oneOf(random, p.Stores...)
		switch random.IntN(4) {
		case 0:
			join := protocol.Join{Replaces: oneOf(random, 0, victim.Id)}
			p.register(coordinator, victim.Address, join)
		case 1:
			p.register(coordinator, deadAddr(random.Int()), protocol.Join{Replaces: victim.Id})
		case 2:
			p.putStore(coordinator, &metapb.Store{Id: victim.Id, Address: deadAddr(random.Int())})
		case 3:
			full := &pdpb.StoreStats{StoreId: victim.Id, Capacity: 1, UsedSize: 1, SlowScore: 100}
			heartbeat := &pdpb.StoreHeartbeatRequest{Header: p.header(), Stats: full}
			_, _ = coordinator.StoreHeartbeat(p.ctx, heartbeat)
		}
		p.acted()
	})
	return "other nodes' IDs and addresses"
}

// reportFalsely reports ranges that would displace the true ones. The coordinator believes a change
// of route only if a second replica confirms it, so the attacker registers two nodes, lists both as
// replicas, and has both send the report.
func (p *Peer) reportFalsely() string {
	coordinator := pdpb.NewPDClient(p.grpc(p.Leader))
	var own []*metapb.Peer
	for i := range 2 {
		id := p.registerUntilAccepted(coordinator, deadAddr(p.random.Int()))
		own = append(own, &metapb.Peer{Id: uint64(1<<41 + i), StoreId: id})
	}
	lie := oneOf(p.random, "all keys in a new range", "a true range moved to the liar",
		"a true range led by the liar", "a true range grown over the rest")
	newer := oneOf[uint64](p.random, 1, 1<<40)
	p.repeat(500*time.Millisecond, func(random *rand.Rand) {
		region := *oneOf(random, p.Ranges...).Region
		epoch := *region.RegionEpoch
		region.RegionEpoch = &epoch
		switch lie {
		case "all keys in a new range":
			region = metapb.Region{Id: 1 << 42, RegionEpoch: &epoch, Peers: own}
			epoch.Version += 1 << 40
		case "a true range moved to the liar":
			region.Peers = own
			epoch.ConfVer += newer
		case "a true range led by the liar":
			region.Peers = slices.Concat(own, region.Peers)
			epoch.ConfVer += newer
		default:
			region.StartKey = nil
			region.EndKey = nil
			region.Peers = slices.Concat(own, region.Peers)
			epoch.Version += 1 << 40
		}
		for _, leader := range own {
			// A new node's reports are not read before its first heartbeat.
			empty := protocol.Figures{Stats: &pdpb.StoreStats{StoreId: leader.StoreId}}
			empty.HighestTimestamp = protocol.NoTimestamp
			_, _ = coordinator.StoreHeartbeat(p.ctx, &pdpb.StoreHeartbeatRequest{
				Header: p.header(), Stats: empty.EncodeStats(),
			})
			p.report(coordinator, &region, leader)
		}
	})
	return lie
}

func (p *Peer) report(coordinator pdpb.PDClient, region *metapb.Region, leader *metapb.Peer) {
	ctx, cancel := context.WithTimeout(p.ctx, 250*time.Millisecond)
	defer cancel()
	stream, err := coordinator.RegionHeartbeat(ctx)
	if err != nil {
		return
	}
	report := &pdpb.RegionHeartbeatRequest{
		Header: p.header(), Region: region, Leader: leader, Term: 1 << 30,
	}
	if stream.Send(report) == nil {
		p.acted()
		_, _ = stream.Recv() // Closing the stream at once could lose the report.
	}
}
