package pdapi

import (
	"context"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// ScatterRegion has the regions of a group dealt out evenly over the stores.
func (p *Placement) ScatterRegion(
	ctx context.Context, r *pdpb.ScatterRegionRequest,
) (out *pdpb.ScatterRegionResponse, err error) {
	out = new(pdpb.ScatterRegionResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		if len(r.RegionsId) > planner.MaxDealRanges {
			return l.Confirmed(ctx, fmt.Errorf("%w: scatter %d regions or fewer at a time",
				placement.ErrInvalid, planner.MaxDealRanges))
		}
		return l.Inspect(ctx, func(_ *rangemap.Map, p *planner.Planner, _ time.Duration) error {
			if len(r.RegionsId) == 0 {
				if p.Dealer.Scatter(r.Group, rangemap.RangeID(r.RegionId)) != nil {
					return fmt.Errorf("%w: %d", errNoRegion, r.RegionId)
				}
				return nil
			}
			for _, id := range r.RegionsId {
				if p.Dealer.Scatter(r.Group, rangemap.RangeID(id)) != nil {
					out.FailedRegionsId = append(out.FailedRegionsId, id)
				}
			}
			out.FinishedPercentage = percent(len(r.RegionsId)-len(out.FailedRegionsId),
				len(r.RegionsId))
			return nil
		})
	})
	return out, err
}

// GetOperator says whether a region is being moved. Clients use it to wait for a scatter.
func (p *Placement) GetOperator(
	ctx context.Context, r *pdpb.GetOperatorRequest,
) (out *pdpb.GetOperatorResponse, err error) {
	out = &pdpb.GetOperatorResponse{RegionId: r.RegionId}
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		return l.Inspect(ctx, func(_ *rangemap.Map, p *planner.Planner, _ time.Duration) error {
			m, ok := p.MoveOf(rangemap.RangeID(r.RegionId))
			isScattering := p.Dealer.IsScattering(rangemap.RangeID(r.RegionId))
			if !ok && !isScattering {
				return fmt.Errorf("%w: region %d is not being moved", errNoRegion, r.RegionId)
			}
			out.Status = pdpb.OperatorStatus_RUNNING
			out.Kind = []byte(m.Kind)
			out.Desc = []byte(m.Reason.String())
			if isScattering || m.Reason.Cause == planner.Requested {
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
		begun, _, err := placement.SplitAt(ctx, l, r.SplitKeys)
		for _, id := range begun {
			out.RegionsId = append(out.RegionsId, uint64(id))
		}
		out.FinishedPercentage = percent(len(begun), len(r.SplitKeys))
		return err
	})
	return out, err
}

func percent(part, whole int) uint64 {
	if whole == 0 {
		return 100
	}
	return uint64(100 * part / whole)
}
