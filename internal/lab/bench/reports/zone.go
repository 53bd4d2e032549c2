package reports

// This file has what a made-up node does about a lost zone, beyond its reports.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// survivor is a node outside the doomed zone.
	survivor = doomedZone + 1
	// routesPerPin is how many routes TimePins asks for in one call, once in every pinPause.
	routesPerPin = 16
	pinPause     = 20 * time.Millisecond
)

// sendUnheard lists the dead nodes, unless each range is to report them.
func (s *session) sendUnheard(now era) error {
	if !s.listsUnheard.Load() {
		return nil
	}
	var list model.Unheard
	for node := range s.Stores {
		if now.isDead(node) {
			list = append(list, model.Silence{Peer: model.NodeID(node + 1), Seconds: 1})
		}
	}
	return s.send(protocol.PackUnheard(s.header, model.NodeID(s.id()), list))
}

// hasZoneNews says whether a range must report when the zone dies or returns.
func (f *Fleet) hasZoneNews(i int) bool {
	return !f.listsUnheard.Load() || f.holder(i, 0)%zones == doomedZone
}

// Witness calls the leader as a storage node that outlasts the zone.
type Witness struct {
	node    *node
	members *members
	leader  leaderConn
}

// DialWitness returns a Witness, which the caller must close.
func (f *Fleet) DialWitness(ctx context.Context) (w *Witness, err error) {
	w = &Witness{node: f.nodes[survivor], members: newMembers(f.nodes[survivor].dialer)}
	w.leader, err = w.members.findLeader(ctx, f.config.Addrs)
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Close ends its connections.
func (w *Witness) Close() { w.members.close() }

// ConfirmedLeader returns the node that leads range i in the range map, whatever the hints say.
func (w *Witness) ConfirmedLeader(ctx context.Context, i int) (uint64, error) {
	request := &pdpb.GetRegionRequest{Header: w.node.header(), RegionKey: w.node.Key(i)}
	protocol.SetKnownFence(request.Header, w.leader.fence)
	answer, err := w.leader.pd.GetRegion(ctx, request)
	return answer.GetLeader().GetStoreId(), refusal(answer, err)
}

// TimePins has some of the node's routes pinned again and again, until ctx ends. It returns the
// time of each call.
func (w *Witness) TimePins(ctx context.Context) (times []time.Duration, _ error) {
	n := w.node
	var held []pdext.RouteVersion
	for i := range n.Ranges {
		if n.holder(i, 0) == n.index || n.holder(i, 1) == n.index {
			epoch := protocol.RangeOf(n.report(i, 0).Region).Epoch
			id := rangemap.RangeID(n.rangeID(i))
			held = append(held, pdext.RouteVersion{ID: id, Epoch: epoch})
		}
	}
	for machine.Sleep(ctx, pinPause) {
		routes := make([]pdext.RouteVersion, routesPerPin)
		for k := range routes {
			routes[k] = held[rand.N(len(held))]
		}
		request := &pdpb.GetStoreRequest{Header: n.header(), StoreId: n.id()}
		pdext.SetRoutesToPin(request, routes)
		began := time.Now()
		answer, err := w.leader.pd.GetStore(ctx, request)
		times = append(times, time.Since(began))
		if err := refusal(answer, err); err != nil && ctx.Err() == nil {
			return times, fmt.Errorf("no route was pinned: %w", err)
		}
	}
	return times, nil
}
