package kvapi

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// errPartlyDeleted takes the place of a region error, after which a raw client would begin again,
// and delete later writes too.
var errPartlyDeleted = errors.New("only part of the span may have been deleted: run it again")

// proposeInPortions carries out a DeleteRange of either kind. See mvcc.FirstPortion.
func proposeInPortions(
	ctx context.Context, ranges Ranges, route Route, request mvcc.Write,
) (result mvcc.Result, err error) {
	_, isRaw := request.(*kvrpcpb.RawDeleteRangeRequest)
	for hasBegun := false; request != nil; hasBegun = true {
		whole := request
		var portion mvcc.Write
		portion, request, err = firstPortion(ctx, ranges, route, whole)
		if !hasBegun && isNotLeader(err) {
			// A proposal is refused too, but in a way after which the client does not mark the
			// request as a retry (see redirectUnmarked in package store).
			return propose(ctx, ranges, route, whole)
		}
		if err == nil {
			result, err = propose(ctx, ranges, route, portion)
		}
		if err == nil && result.Outside == nil {
			continue
		}
		if isRaw && hasBegun {
			err = errPartlyDeleted
		}
		break
	}
	return result, err
}

func isNotLeader(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Reason.NotLeader != nil
}

type plannedWriteKey struct{}

// PlannedWrite is the write for which a call of Ranges.Read prepares, or nil. If that read is
// refused, so is the write.
func PlannedWrite(ctx context.Context) any { return ctx.Value(plannedWriteKey{}) }

func firstPortion(
	ctx context.Context, ranges Ranges, route Route, request mvcc.Write,
) (first, rest mvcc.Write, err error) {
	wasRead := false
	ctx = context.WithValue(ctx, plannedWriteKey{}, request)
	err = ranges.Read(ctx, route, func(data pebble.Reader, r mvcc.Range) (mvcc.Load, error) {
		wasRead = true
		done, err := port.AcquireSlot(ctx, "measuring a span to delete", maxBuilding)
		if err == nil {
			defer done()
			first, rest, err = mvcc.FirstPortion(ctx, data, r, request)
		}
		return mvcc.Load{}, err
	})
	if _, isRefused := errors.AsType[*Refusal](err); err != nil && !wasRead && !isRefused {
		// The node is stopping. Any other error would be final for a raw client.
		err = &Refusal{&errorpb.Error{
			Message: err.Error(), NotLeader: &errorpb.NotLeader{RegionId: route.GetRegionId()},
		}}
	}
	return first, rest, err
}
