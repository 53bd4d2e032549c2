package torture

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// routeFaults attack what the members remember: the routes, and the safe point for garbage
// collection.
var routeFaults = []fault{
	{name: "all-disks-full", inject: (*round).fillAllDisks, alone: true, needsStores: true},
	{name: "safe-point-hold", inject: (*round).holdSafePoint, alone: true, needsStores: true},
}

const scanRoutesEvery = 200 * time.Millisecond // for each member, on average

// routeWatch checks that no range's epoch goes back in the members' answers.
type routeWatch struct {
	mu     sync.Mutex
	newest map[rangemap.RangeID]seenEpoch
}

type seenEpoch struct {
	rangemap.Epoch
	at time.Duration // when it was first received
}

// watchRoutes asks one member for all routes, again and again. A refusal is never wrong.
func (r *run) watchRoutes(ctx context.Context, f *frontend, n *cluster.Node) {
	request := &pdpb.BatchScanRegionsRequest{Header: f.header, Ranges: []*pdpb.KeyRange{{}}}
	for machine.Sleep(ctx, rand.N(2*scanRoutesEvery)) {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		sent := r.history.Now()
		answer, _ := f.BatchScanRegions(asking, request)
		cancel()
		for _, route := range answer.GetRegions() {
			r.checkRoute(n, sent, protocol.RangeOf(route.Region))
		}
		if len(answer.GetRegions()) > 0 {
			r.countOperations("routes", 1)
		}
	}
}

func (r *run) checkRoute(from *cluster.Node, sent time.Duration, route rangemap.Range) {
	w := &r.routes
	w.mu.Lock()
	defer w.mu.Unlock()
	newest := w.newest[route.ID]
	switch {
	case newest.Epoch.Before(route.Epoch):
		w.newest[route.ID] = seenEpoch{route.Epoch, r.history.Now()}
	case route.Epoch.Before(newest.Epoch) && newest.at < sent:
		r.history.Violate("routes",
			"asked at %.3fs, %s gave range %d at epoch %v, but %v was known at %.3fs",
			sent.Seconds(), from.Name, route.ID, route.Epoch, newest.Epoch, newest.at.Seconds())
	}
}

// fillAllDisks keeps every member from saving routes while ranges change, and then restarts them.
func (r *round) fillAllDisks() {
	members := r.shuffled(r.cluster.Members)
	r.note("the disks of %s fill", names(members))
	r.mayExit = append(r.mayExit, members...)
	for _, n := range members {
		n.Host.FillDisk()
	}
	r.waitOrHoldFaults(time.Second, 5*time.Second)
	for _, n := range members {
		r.note("kill %s", r.crash(n))
	}
	if r.coinFlip() {
		for _, n := range members {
			r.must(n.Start())
		}
	}
}

// holdSafePoint sets a service safe point for half an hour, as a backup does to hold off garbage
// collection. It then moves the leader's clock an hour or more ahead, and checks that the hold has
// not expired.
func (r *round) holdSafePoint() {
	const service = "torture"
	var held uint64
	ask := func(request func(context.Context, *frontend) error) {
		r.awaitUntil(func(ctx context.Context) error {
			leader, err := r.cluster.Leader(ctx)
			if err != nil {
				return err
			}
			return request(ctx, r.frontends[leader])
		})
	}
	hold := func(ctx context.Context, f *frontend, seconds int64) (lowest uint64, err error) {
		answer, err := f.UpdateServiceGCSafePoint(ctx, &pdpb.UpdateServiceGCSafePointRequest{
			Header: f.header, ServiceId: []byte(service), TTL: seconds, SafePoint: held,
		})
		return answer.GetMinSafePoint(), refusal(answer.GetHeader(), err)
	}
	ask(func(ctx context.Context, f *frontend) error {
		// A hold below the current safe point is refused, and the bank keeps raising the safe
		// point. So retry at the new safe point until the hold is accepted.
		for {
			lowest, err := hold(ctx, f, 1800)
			if err != nil || lowest <= held {
				return err
			}
			held = lowest
		}
	})
	leader := r.leader()
	if r.coinFlip() {
		r.note("step the clock of the leader %s by 1 h", leader.Name)
		leader.Host.SetWall(time.Hour)
	} else {
		r.leap(leader)
	}
	r.wait(0, 3*time.Second)
	ask(func(ctx context.Context, f *frontend) error {
		raise := &pdpb.UpdateGCSafePointRequest{Header: f.header, SafePoint: held + 1}
		answer, err := f.UpdateGCSafePoint(ctx, raise)
		if answer.GetNewSafePoint() > held {
			r.history.Violate("safe point", "a hold of 30 minutes at %d was passed", held)
		}
		return refusal(answer.GetHeader(), err)
	})
	ask(func(ctx context.Context, f *frontend) error {
		_, err := hold(ctx, f, 0)
		return err
	})
}

// refusal returns the error of a call to the coordinator, which may come from gRPC or from the
// answer's header.
func refusal(header *pdpb.ResponseHeader, err error) error {
	if err == nil && header.GetError() != nil {
		return errors.New(header.Error.String())
	}
	return err
}
