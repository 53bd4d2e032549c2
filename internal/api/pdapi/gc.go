package pdapi

import (
	"context"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// GetGCSafePoint returns the timestamp below which old versions may be collected. A storage
// node adds a report of its search for locks, and learns how far it may really go.
func (p *Placement) GetGCSafePoint(
	ctx context.Context, r *pdpb.GetGCSafePointRequest,
) (out *pdpb.GetGCSafePointResponse, err error) {
	out = new(pdpb.GetGCSafePointResponse)
	out.Header, err = p.answer(ctx, r.Header, func(l *placement.Leader) (err error) {
		report, reports := protocol.LockReportOf(r)
		if !reports {
			out.SafePoint, err = l.ResolvedSafePoint(ctx)
			return err
		}
		out.SafePoint, err = l.SafePointForNode(ctx)
		if err != nil || out.SafePoint == 0 {
			return err
		}
		clearance, err := l.ReportLocks(ctx, report)
		if err == nil {
			protocol.SetClearance(out, clearance)
		}
		return err
	})
	return out, err
}

// UpdateGCSafePoint raises the safe point. It never falls.
func (p *Placement) UpdateGCSafePoint(
	ctx context.Context, r *pdpb.UpdateGCSafePointRequest,
) (out *pdpb.UpdateGCSafePointResponse, err error) {
	out = new(pdpb.UpdateGCSafePointResponse)
	out.Header, err = p.answer(ctx, r.Header, func(l *placement.Leader) (err error) {
		out.NewSafePoint, err = l.RaiseSafePoint(ctx, r.SafePoint)
		return err
	})
	return out, err
}

// UpdateServiceGCSafePoint lets a service, such as a backup, hold the safe point back for a time.
func (p *Placement) UpdateServiceGCSafePoint(
	ctx context.Context, r *pdpb.UpdateServiceGCSafePointRequest,
) (out *pdpb.UpdateServiceGCSafePointResponse, err error) {
	out = new(pdpb.UpdateServiceGCSafePointResponse)
	out.Header, err = p.answer(ctx, r.Header, func(l *placement.Leader) error {
		lowest, err := l.SetServiceSafePoint(ctx, string(r.ServiceId), r.SafePoint, r.TTL)
		out.ServiceId = []byte(lowest.Service)
		out.MinSafePoint = lowest.Timestamp
		out.TTL = l.SecondsLeft(lowest)
		return err
	})
	return out, err
}
