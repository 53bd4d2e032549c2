package pdapi

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Placement is the part of PD's service that is about ranges and storage nodes. Only the leader
// answers.
type Placement struct {
	pdpb.UnimplementedPDServer
	Service *placement.Service
	// Identity checks what storage nodes have signed. It is nil only without TLS.
	Identity *trust.Identity

	clusterVersion cachedVersion
	readAheadBytes atomic.Int64
	nodeList       cachedList
}

// answer runs one call at the leader, and returns its header or its gRPC error.
//
// A refusal goes in the header, as in PD. A lost leadership must be a gRPC error instead, because
// only that makes clients look for another leader. So must ErrUnreported: an error in the header
// would be sent along with the rest of the response, which may hold an outdated route.
func (p *Placement) answer(
	ctx context.Context, h *pdpb.RequestHeader, do func(*placement.Leader) error,
) (*pdpb.ResponseHeader, error) {
	l, err := p.Service.Leader(ctx)
	if err != nil {
		return nil, statusOf(err)
	}
	if err := checkClusterID(l.ClusterID(), h); err != nil {
		return nil, err
	}
	err = do(l)
	mustRetry := errors.Is(err, placement.ErrNotLeader) || errors.Is(err, placement.ErrUnreported)
	timedOut := err != nil && ctx.Err() != nil
	if mustRetry || timedOut {
		return nil, statusOf(err)
	}
	return headerOf(l, err), nil
}

// answerBootstrapped is answer for the calls that make no sense before bootstrap.
func (p *Placement) answerBootstrapped(
	ctx context.Context, h *pdpb.RequestHeader, do func(*placement.Leader) error,
) (*pdpb.ResponseHeader, error) {
	return p.answer(ctx, h, func(l *placement.Leader) error {
		if !l.Bootstrapped() {
			return l.Confirmed(ctx, placement.ErrNotBootstrapped)
		}
		return do(l)
	})
}

// AllocID returns an ID that has never been allocated, and that nothing in the range map has.
func (p *Placement) AllocID(
	ctx context.Context, r *pdpb.AllocIDRequest,
) (out *pdpb.AllocIDResponse, err error) {
	out = new(pdpb.AllocIDResponse)
	out.Header, err = p.answer(ctx, r.Header, func(l *placement.Leader) (err error) {
		if pdext.AsksForBound(r.Header) {
			out.Id, err = l.IDBound(ctx)
		} else {
			out.Id, err = l.AllocIDs(ctx, 1)
		}
		return err
	})
	return out, err
}

// statusOf turns an error into a gRPC status after which a client tries again.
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
	{rangemap.ErrMalformed, pdpb.ErrorType_INVALID_VALUE},
	{errNoRegion, pdpb.ErrorType_REGION_NOT_FOUND},
	{errGap, pdpb.ErrorType_REGIONS_NOT_CONTAIN_ALL_KEY_RANGE},
}

// headerOf makes the header of an answer, with the leader's fence, and the refusal if there is one.
func headerOf(l *placement.Leader, refusal error) *pdpb.ResponseHeader {
	h := &pdpb.ResponseHeader{ClusterId: l.ClusterID()}
	protocol.SetFence(h, l.Fence())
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

// knewFence says whether a node had stored this leader's fence when it made a report, so that the
// report is fresh. A node that does not implement fences, such as TiKV, cannot show that, and its
// reports are taken as fresh.
func knewFence(l *placement.Leader, h *pdpb.RequestHeader) bool {
	known, fenced := protocol.KnownFence(h)
	return !fenced || known == l.Fence()
}
