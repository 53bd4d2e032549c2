package pdapi

import (
	"context"
	"errors"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
)

// Placement is the part of PD's service that is about ranges and storage nodes. Only the leader answers.
type Placement struct {
	pdpb.UnimplementedPDServer
	Service *placement.Service
}

// answer runs one call at the leader. Clients look for another leader only after a gRPC error, so that is how
// losing leadership is told, while a refusal goes in the header. A route that may be old must not
// leave beside a refusal either.
func (p *Placement) answer(ctx context.Context, h *pdpb.RequestHeader, do func(*placement.Leader) error) (*pdpb.ResponseHeader, error) {
	l, err := p.Service.Leader(ctx)
	if err != nil {
		return nil, statusOf(err)
	}
	if err := checkClusterID(l.ClusterID(), h); err != nil {
		return nil, err
	}
	if err = do(l); errors.Is(err, placement.ErrNotLeader) || errors.Is(err, placement.ErrUnreported) || err != nil && ctx.Err() != nil {
		return nil, statusOf(err)
	}
	return headerOf(l, err), nil
}

// answerBootstrapped is answer for the calls that make no sense before bootstrap.
func (p *Placement) answerBootstrapped(ctx context.Context, h *pdpb.RequestHeader, do func(*placement.Leader) error) (*pdpb.ResponseHeader, error) {
	return p.answer(ctx, h, func(l *placement.Leader) error {
		if !l.Bootstrapped() {
			return l.Confirmed(ctx, placement.ErrNotBootstrapped)
		}
		return do(l)
	})
}

// AllocID returns an ID that has never been given, and that nothing in the view has.
func (p *Placement) AllocID(ctx context.Context, r *pdpb.AllocIDRequest) (out *pdpb.AllocIDResponse, err error) {
	out = new(pdpb.AllocIDResponse)
	out.Header, err = p.answer(ctx, r.Header, func(l *placement.Leader) (err error) {
		out.Id, err = l.AllocIDs(ctx, 1)
		return err
	})
	return out, err
}

func statusOf(err error) error {
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return status.FromContextError(err).Err()
	}
	return status.Error(codes.Unavailable, err.Error())
}

var errorTypes = []struct {
	is   error
	kind pdpb.ErrorType
}{
	{placement.ErrNotBootstrapped, pdpb.ErrorType_NOT_BOOTSTRAPPED},
	{placement.ErrBootstrapped, pdpb.ErrorType_ALREADY_BOOTSTRAPPED},
	{placement.ErrRemoved, pdpb.ErrorType_STORE_TOMBSTONE},
	{placement.ErrInvalid, pdpb.ErrorType_INVALID_VALUE},
	{atlas.ErrMalformed, pdpb.ErrorType_INVALID_VALUE},
	{errNoRegion, pdpb.ErrorType_REGION_NOT_FOUND},
	{errGap, pdpb.ErrorType_REGIONS_NOT_CONTAIN_ALL_KEY_RANGE},
}

func headerOf(l *placement.Leader, refusal error) *pdpb.ResponseHeader {
	h := &pdpb.ResponseHeader{ClusterId: l.ClusterID()}
	pdext.SetFence(h, l.Fence())
	if refusal == nil {
		return h
	}
	h.Error = &pdpb.Error{Type: pdpb.ErrorType_UNKNOWN, Message: refusal.Error()}
	for _, each := range errorTypes {
		if errors.Is(refusal, each.is) {
			h.Error.Type = each.kind
		}
	}
	return h
}

// fresh says whether a node knew this leader's fence when it reported. One that knows nothing of fences, such
// as TiKV, cannot be held to them, and is taken at its word.
func fresh(l *placement.Leader, h *pdpb.RequestHeader) bool {
	known, fenced := pdext.KnownFence(h)
	return !fenced || known == l.Fence()
}
