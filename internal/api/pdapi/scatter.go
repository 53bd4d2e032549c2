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

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// splitTimeout is how long SplitRegions goes on without finishing a split. It then answers with
	// how far it got.
	splitTimeout = 10 * time.Second
	splitPoll    = 50 * time.Millisecond
	// maxSplitKeys and splitsPerPoll bound how long one poll holds the range map's lock.
	maxSplitKeys  = 4096
	splitsPerPoll = 16
)

// ScatterRegion spreads freshly split regions, which all begin on the same stores with the same
// leader.
func (p *Placement) ScatterRegion(
	ctx context.Context, r *pdpb.ScatterRegionRequest,
) (out *pdpb.ScatterRegionResponse, err error) {
	out = new(pdpb.ScatterRegionResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if len(r.RegionsId) == 0 {
			return scatter(ctx, l, r.RegionId)
		}
		for _, id := range r.RegionsId {
			err := scatter(ctx, l, id)
			if errors.Is(err, placement.ErrNotLeader) || ctx.Err() != nil {
				return err
			} else if err != nil {
				out.FailedRegionsId = append(out.FailedRegionsId, id)
			}
		}
		out.FinishedPercentage = percent(len(r.RegionsId)-len(out.FailedRegionsId),
			len(r.RegionsId))
		return nil
	})
	return out, err
}

// scatter picks a random replica, and moves it to a store of the planner's choice. If the planner
// refuses that, as when no store is free, it transfers leadership to that replica instead.
func scatter(ctx context.Context, l *placement.Leader, id uint64) error {
	return l.Inspect(ctx, func(v *rangemap.Map, p *planner.Planner, _ time.Duration) error {
		r, ok := v.Range(rangemap.RangeID(id))
		if !ok {
			return fmt.Errorf("%w: %d", errNoRegion, id)
		}
		node := r.Replicas[rand.IntN(len(r.Replicas))].Node
		err := p.Request(planner.Move{Range: r.ID, Kind: planner.AddLearner, From: node})
		leadsAlready := node == r.Leader && r.Fresh
		if err == nil || leadsAlready {
			return nil
		}
		return p.Request(planner.Move{Range: r.ID, Kind: planner.Transfer, To: node})
	})
}

// GetOperator says whether a region is being moved. Clients use it to wait for a scatter.
func (p *Placement) GetOperator(
	ctx context.Context, r *pdpb.GetOperatorRequest,
) (out *pdpb.GetOperatorResponse, err error) {
	out = &pdpb.GetOperatorResponse{RegionId: r.RegionId}
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		return l.Inspect(ctx, func(_ *rangemap.Map, p *planner.Planner, _ time.Duration) error {
			m, ok := p.MoveOf(rangemap.RangeID(r.RegionId))
			if !ok {
				return fmt.Errorf("%w: region %d is not being moved", errNoRegion, r.RegionId)
			}
			out.Status = pdpb.OperatorStatus_RUNNING
			out.Kind = []byte(m.Kind)
			out.Desc = []byte(m.Reason.String())
			if m.Reason.Cause == planner.Requested {
				// Clients wait only for an operator of this name.
				out.Desc = []byte("scatter-region")
			}
			return nil
		})
	})
	return out, err
}

// SplitRegions splits at each key, and waits for the regions that begin there.
func (p *Placement) SplitRegions(
	ctx context.Context, r *pdpb.SplitRegionsRequest,
) (out *pdpb.SplitRegionsResponse, err error) {
	out = new(pdpb.SplitRegionsResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if len(r.SplitKeys) > maxSplitKeys {
			return l.Confirmed(ctx,
				fmt.Errorf("%w: split at %d keys or fewer at a time",
					placement.ErrInvalid, maxSplitKeys))
		}
		isTooLong := func(key []byte) bool { return len(key) > rangemap.MaxKeyBytes }
		if slices.ContainsFunc(r.SplitKeys, isTooLong) {
			return l.Confirmed(ctx, fmt.Errorf("%w: split at keys of %d bytes or fewer",
				placement.ErrInvalid, rangemap.MaxKeyBytes))
		}
		var keys [][]byte
		for _, key := range r.SplitKeys {
			key = rangemap.CutSuffix(key)
			if err := rangemap.CheckNewBound(key); err != nil {
				return l.Confirmed(ctx, fmt.Errorf("%w: %w", placement.ErrInvalid, err))
			}
			keys = append(keys, key)
		}
		lastSplit := time.Now()
		for ; len(keys) > 0 && time.Since(lastSplit) < splitTimeout; time.Sleep(splitPoll) {
			// A region takes one split at a time. In key order, all remaining keys would always be
			// in the last region. In random order, there are soon many regions to split in
			// parallel.
			rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
			err := l.Inspect(ctx, func(v *rangemap.Map, p *planner.Planner, _ time.Duration) error {
				asked := map[rangemap.RangeID]bool{}
				keys = slices.DeleteFunc(keys, func(key []byte) bool {
					holder, ok := v.At(key)
					if ok && bytes.Equal(holder.Start, key) {
						out.RegionsId = append(out.RegionsId, uint64(holder.ID))
						lastSplit = time.Now()
						return true
					}
					_, busy := p.MoveOf(holder.ID)
					if ok && !busy && len(asked) < splitsPerPoll && !asked[holder.ID] {
						asked[holder.ID] = true
						// If this is refused, the next poll asks again.
						_ = p.Request(planner.Move{Range: holder.ID, Kind: planner.Split, Key: key})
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
