package kvapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// keysPerCommand keeps the commands that the node makes up short, so that clients' writes are
// applied between them.
const keysPerCommand = 128

// Collect removes the versions that no transaction at or after safePoint can see, from the ranges
// that this node leads. It searches local, the node's own database, so that a range without garbage
// is not woken. A range that fails does not stop the rest; call again to finish it.
func Collect(
	ctx context.Context, ranges Ranges, local pebble.Reader, safePoint uint64,
) (failure error) {
	for start := []byte(nil); ctx.Err() == nil; {
		keys, err := mvcc.FindGarbage(local, start, safePoint, keysPerCommand)
		if err != nil || len(keys) == 0 {
			return errors.Join(failure, err)
		}
		start = append(keys[len(keys)-1], 0)
		for len(keys) > 0 {
			route, count := leadingRun(ranges, keys)
			if route != nil {
				_, err := propose(ctx, ranges, route, &mvcc.Garbage{
					SafePoint: safePoint,
					Keys:      keys[:count],
				})
				if err != nil {
					failure = fmt.Errorf("collecting in range %d: %w", route.GetRegionId(), err)
				}
			}
			keys = keys[count:]
		}
	}
	return ctx.Err()
}

// leadingRun counts the keys that share the first one's range. The route is nil if this node does
// not lead that.
func leadingRun(ranges Ranges, keys [][]byte) (route Route, count int) {
	route, leads := ranges.Leading(keycodec.Encode(keys[0]))
	if !leads {
		return nil, 1
	}
	for count = 1; count < len(keys); count++ {
		next, leads := ranges.Leading(keycodec.Encode(keys[count]))
		if !leads || next.GetRegionId() != route.GetRegionId() {
			break
		}
	}
	return route, count
}
