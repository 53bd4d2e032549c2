package pdapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// IsBootstrapped says whether the cluster has its first store and region.
func (p *Placement) IsBootstrapped(
	ctx context.Context, r *pdpb.IsBootstrappedRequest,
) (out *pdpb.IsBootstrappedResponse, err error) {
	out = new(pdpb.IsBootstrappedResponse)
	out.Header, err = p.answer(ctx, r.Header, func(l *placement.Leader) error {
		out.Bootstrapped = l.Bootstrapped()
		return l.Confirm(ctx)
	})
	return out, err
}

// Bootstrap takes the first store and region, once.
func (p *Placement) Bootstrap(
	ctx context.Context, r *pdpb.BootstrapRequest,
) (*pdpb.BootstrapResponse, error) {
	header, err := p.answer(ctx, r.Header, func(l *placement.Leader) error {
		joiner, err := registry.JoinerOf(trust.CallerFrom(ctx), r.Store)
		if err != nil {
			return err
		}
		return l.Bootstrap(ctx, joiner, protocol.RangeOf(r.Region))
	})
	return &pdpb.BootstrapResponse{Header: header}, err
}

// PutStore registers a store, and grants it an incarnation if it asks for one.
func (p *Placement) PutStore(
	ctx context.Context, r *pdpb.PutStoreRequest,
) (out *pdpb.PutStoreResponse, err error) {
	out = new(pdpb.PutStoreResponse)
	out.Header, err = p.answer(ctx, r.Header, func(l *placement.Leader) error {
		joiner, err := registry.JoinerOf(trust.CallerFrom(ctx), r.Store)
		if !l.Bootstrapped() && !joiner.IsKeeper() {
			return l.Confirmed(ctx, placement.ErrNotBootstrapped)
		}
		if err != nil {
			return err
		}
		registration := pdext.DecodeRegistration(r)
		joiner.Claim = registration.Claim
		joiner.MaxFormatLevel = registration.MaxFormatLevel
		grant, err := l.Register(ctx, joiner)
		if err != nil || !joiner.Claim.AsksForGrant() {
			return err
		}
		reply, err := l.Welcome(joiner.ID, grant)
		out.XXX_unrecognized = reply.Encode()
		return err
	})
	return out, err
}

// GetStore returns one store.
func (p *Placement) GetStore(
	ctx context.Context, r *pdpb.GetStoreRequest,
) (out *pdpb.GetStoreResponse, err error) {
	out = new(pdpb.GetStoreResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if probe, isProbe := pdext.NotaryProbeOf(r); isProbe {
			answer, err := l.Notarize(ctx, rangemap.NodeID(r.StoreId), probe)
			pdext.SetNotaryAnswer(out, answer)
			return err
		}
		if routes, wantsPins := pdext.RoutesToPinOf(r); wantsPins {
			granted, err := l.PinRoutes(ctx, rangemap.NodeID(r.StoreId), routes)
			pdext.SetPins(out, granted)
			return err
		}
		if err := checkMayListNodes(ctx, l); err != nil {
			return err
		}
		if ballot, ok := l.KnownRebuild(); ok {
			out.XXX_unrecognized = pdext.AppendKnownRebuild(out.XXX_unrecognized, ballot)
		}
		out.XXX_unrecognized = pdext.AppendCommonWitnesses(out.XXX_unrecognized,
			l.CommonWitnesses())
		node, err := l.Node(ctx, rangemap.NodeID(r.StoreId))
		if errors.Is(err, placement.ErrNotFound) {
			// PD would say "invalid store ID, not found", at which client-go gives the store up for
			// good. It retries after any other error, and that is what we want. A store that is
			// really gone keeps its record here, so an unknown store is one that has yet to
			// register, as it may have to after a restore.
			return fmt.Errorf("store %d has not registered yet: try again", r.StoreId)
		} else if err != nil {
			return err
		}
		stats := node.Stats
		out.Store = routableStoreOf(node)
		out.XXX_unrecognized = pdext.AppendHolding(out.XXX_unrecognized, node.Holding)
		out.Stats = &pdpb.StoreStats{
			StoreId:            r.StoreId,
			Capacity:           uint64(stats.CapacityBytes),
			UsedSize:           uint64(stats.UsedBytes),
			Available:          uint64(max(stats.CapacityBytes-stats.UsedBytes, 0)),
			RegionCount:        uint32(stats.Replicas),
			SendingSnapCount:   uint32(stats.CopiesOut),
			ReceivingSnapCount: uint32(stats.CopiesIn),
		}
		return nil
	})
	return out, err
}

// GetAllStores lists the stores, or those that have changed since the caller's version.
func (p *Placement) GetAllStores(
	ctx context.Context, r *pdpb.GetAllStoresRequest,
) (out *pdpb.GetAllStoresResponse, err error) {
	out = new(pdpb.GetAllStoresResponse)
	header, err := p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if err := checkMayListNodes(ctx, l); err != nil {
			return err
		}
		list, err := p.nodeList.of(l)
		if err == nil {
			out = list.Answer(r)
		}
		return l.Confirmed(ctx, err)
	})
	out.Header = header
	return out, err
}

// noAddress stands for an address that is not known. Nothing can listen at port 0.
const noAddress = "0.0.0.0:0"

// routableStoreOf leaves out the two answers that client-go cannot get over. It fails every route
// that names a store with no address. And it never asks again about a tombstone, although a restore
// can forget the removal and let the node return, unless that has retired. Our nodes take a
// destroyed store for gone too.
func routableStoreOf(node placement.Node) *metapb.Store {
	if node.State == rangemap.Removed && !node.Retired {
		node.State = rangemap.Draining
		node.Lost = true
	}
	node.Addr = cmp.Or(node.Addr, noAddress)
	return storeOf(node)
}

func storeOf(node placement.Node) *metapb.Store {
	store := &metapb.Store{
		Id:                  uint64(node.ID),
		Address:             node.Addr,
		StatusAddress:       node.OtherAddrs.Status,
		PeerAddress:         node.OtherAddrs.Peer,
		Version:             node.Version,
		PhysicallyDestroyed: node.Lost,
		LastHeartbeat:       time.Now().Add(-node.Silence).UnixNano(),
	}
	protocol.SetHolder(store, node.Holder)
	protocol.SetAccountedIn(store, node.AccountedIn)
	if node.Holding.ShutOut {
		protocol.MarkShutOut(store)
	}
	store.State, store.NodeState = StatesOf(node.NodeRecord)
	for _, key := range slices.Sorted(maps.Keys(node.GivenLabels)) {
		value := node.GivenLabels[key]
		store.Labels = append(store.Labels, &metapb.StoreLabel{Key: key, Value: value})
	}
	return store
}

// StatesOf is a node's state in both of PD's forms.
func StatesOf(node rangemap.NodeRecord) (metapb.StoreState, metapb.NodeState) {
	switch {
	case node.State == rangemap.Removed:
		return metapb.StoreState_Tombstone, metapb.NodeState_Removed
	case node.State == rangemap.Draining || node.Lost:
		return metapb.StoreState_Offline, metapb.NodeState_Removing
	}
	return metapb.StoreState_Up, metapb.NodeState_Serving
}

// StoreHeartbeat takes a store's statistics. The answer's header tells the store our fence.
func (p *Placement) StoreHeartbeat(
	ctx context.Context, r *pdpb.StoreHeartbeatRequest,
) (out *pdpb.StoreHeartbeatResponse, err error) {
	out = new(pdpb.StoreHeartbeatResponse)
	out.Header, err = p.answer(ctx, r.Header, func(l *placement.Leader) error {
		if !l.Bootstrapped() {
			// A cluster may have keepers, and never a range.
			if node, _ := l.Node(ctx, rangemap.NodeID(r.Stats.GetStoreId())); !node.Keeper {
				return l.Confirmed(ctx, placement.ErrNotBootstrapped)
			}
		}
		reply, state, err := l.Heartbeat(ctx, pdext.DecodeHeartbeat(r), knewFence(l, r.Header))
		out.XXX_unrecognized = reply.Encode()
		if err == nil {
			_, out.State = StatesOf(rangemap.NodeRecord{State: state})
			out.ClusterVersion = p.clusterVersion.of(l)
		}
		return err
	})
	return out, err
}

// ReportMinResolvedTS is accepted and ignored. Only follower reads would use it, but stores log an
// error each time that it fails.
func (p *Placement) ReportMinResolvedTS(
	ctx context.Context, r *pdpb.ReportMinResolvedTsRequest,
) (*pdpb.ReportMinResolvedTsResponse, error) {
	header, err := p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		return l.Confirm(ctx)
	})
	return &pdpb.ReportMinResolvedTsResponse{Header: header}, err
}
