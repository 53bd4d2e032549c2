package onekey

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/timestamp"
)

// Clock returns a timestamp above all that it has returned before.
type Clock func(context.Context) (uint64, error)

// FromCoordinator returns a clock that asks the coordinator each time.
func FromCoordinator(pd pdpb.PDClient, header *pdpb.RequestHeader) Clock {
	return func(ctx context.Context) (uint64, error) { return take(ctx, pd, header, 1) }
}

// Reserve takes count timestamps now, and returns a clock that hands them out later. It stands for
// a client that was held up after it took its timestamps: its requests do not show that time has
// passed, and it needs no coordinator.
//
// A swap by such a clock is atomic only if it expects no value, or if no other runs meanwhile.
func Reserve(
	ctx context.Context, pd pdpb.PDClient, header *pdpb.RequestHeader, count uint32,
) (Clock, error) {
	last, err := take(ctx, pd, header, count)
	if err != nil {
		return nil, err
	}
	var used atomic.Uint64
	return func(context.Context) (uint64, error) {
		number := used.Add(1)
		if number > uint64(count) {
			return 0, errors.New("the reserved timestamps are used up")
		}
		return last - uint64(count) + number, nil
	}, nil
}

// take returns the last of count consecutive timestamps.
func take(
	ctx context.Context, pd pdpb.PDClient, header *pdpb.RequestHeader, count uint32,
) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pd.Tso(ctx)
	if err != nil {
		return 0, fmt.Errorf("no timestamp: %w", err)
	}
	_ = stream.Send(&pdpb.TsoRequest{Header: header, Count: count}) // Recv returns the cause.
	answer, err := stream.Recv()
	if err != nil || answer.Timestamp == nil {
		return 0, fmt.Errorf("no timestamp: %v, %v", answer, err)
	}
	return uint64(timestamp.At(answer.Timestamp.Physical)) + uint64(answer.Timestamp.Logical), nil
}
