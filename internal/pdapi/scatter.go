package pdapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	// splitPatience is how long SplitRegions goes on with no split done. Then it answers with how far it came.
	splitPatience = 10 * time.Second
	splitPoll     = 50 * time.Millisecond
	// maxSplitKeys and splitsPerPoll bound how long a poll holds the view.
	maxSplitKeys  = 4096
	splitsPerPoll = 16
)

// ScatterRegion spreads freshly split regions, which all begin on the same stores with the same leader.
func (p *Placement) ScatterRegion(ctx context.Context, r *pdpb.ScatterRegionRequest) (out *pdpb.ScatterRegionResponse, err error) {
	out = new(pdpb.ScatterRegionResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if len(r.RegionsId) == 0 {
			return scatter(ctx, l, r.RegionId)
		}
		for _, id := range r.RegionsId {
			if err := scatter(ctx, l, id); errors.Is(err, placement.ErrNotLeader) || ctx.Err() != nil {
				return err
			} else if err != nil {
				out.FailedRegionsId = append(out.FailedRegionsId, id)
			}
		}
		out.FinishedPercentage = percent(len(r.RegionsId)-len(out.FailedRegionsId), len(r.RegionsId))
		return nil
	})
	return out, err
}

// scatter moves a random replica to the store of the planner's choice or, if no store is free, the lead to it.
func scatter(ctx context.Context, l *placement.Leader, id uint64) error {
	return l.Inspect(ctx, func(v *atlas.View, p *planner.Planner, _ time.Duration) error {
		r, ok := v.Range(atlas.RangeID(id))
		if !ok {
			return fmt.Errorf("%w: %d", errNoRegion, id)
		}
		node := r.Replicas[rand.IntN(len(r.Replicas))].Node
		if p.Request(planner.Move{Range: r.ID, Kind: planner.AddLearner, From: node}) == nil || node == r.Leader && r.Fresh {
			return nil
		}
		return p.Request(planner.Move{Range: r.ID, Kind: planner.Transfer, To: node})
	})
}

// GetOperator says whether a region is being moved. Clients use it to wait for a scatter.
func (p *Placement) GetOperator(ctx context.Context, r *pdpb.GetOperatorRequest) (out *pdpb.GetOperatorResponse, err error) {
	out = &pdpb.GetOperatorResponse{RegionId: r.RegionId}
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		return l.Inspect(ctx, func(_ *atlas.View, p *planner.Planner, _ time.Duration) error {
			m, ok := p.MoveOf(atlas.RangeID(r.RegionId))
			if !ok {
				return fmt.Errorf("%w: region %d is not being moved", errNoRegion, r.RegionId)
			}
			out.Status, out.Kind, out.Desc = pdpb.OperatorStatus_RUNNING, []byte(m.Kind), []byte(m.Reason.String())
			if m.Reason.Cause == planner.Requested {
				out.Desc = []byte("scatter-region") // Clients wait only for an operator of this name.
			}
			return nil
		})
	})
	return out, err
}

// SplitRegions splits at each key, and waits for the regions that begin there.
func (p *Placement) SplitRegions(ctx context.Context, r *pdpb.SplitRegionsRequest) (out *pdpb.SplitRegionsResponse, err error) {
	out = new(pdpb.SplitRegionsResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if len(r.SplitKeys) > maxSplitKeys {
			return l.Confirmed(ctx, fmt.Errorf("%w: split at %d keys or fewer at a time", placement.ErrInvalid, maxSplitKeys))
		}
		keys := slices.Clone(r.SplitKeys)
		for lastSplit := time.Now(); len(keys) > 0 && time.Since(lastSplit) < splitPatience; time.Sleep(splitPoll) {
			// A region takes one split at a time, and random ones soon leave many regions to work on at once.
			rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
			err := l.Inspect(ctx, func(v *atlas.View, p *planner.Planner, _ time.Duration) error {
				asked := map[atlas.RangeID]bool{}
				keys = slices.DeleteFunc(keys, func(key []byte) bool {
					holder, ok := v.At(key)
					if ok && bytes.Equal(holder.Start, key) {
						out.RegionsId, lastSplit = append(out.RegionsId, uint64(holder.ID)), time.Now()
						return true
					}
					if _, busy := p.MoveOf(holder.ID); ok && !busy && len(asked) < splitsPerPoll && !asked[holder.ID] {
						asked[holder.ID] = true
						_ = p.Request(planner.Move{Range: holder.ID, Kind: planner.Split, Key: key}) // The next poll asks again.
					}
					return false
				})
				return nil
			})
			if err != nil {
				return err
			}
		}
		out.FinishedPercentage = percent(len(out.RegionsId), len(r.SplitKeys))
		return l.Confirm(ctx)
	})
	return out, err
}

func percent(part, whole int) uint64 {
	if whole == 0 {
		return 100
	}
	return uint64(100 * part / whole)
}
