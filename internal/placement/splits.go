package placement

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// splitTimeout is how long SplitAt goes on without finishing a split.
	splitTimeout = 10 * time.Second
	splitPoll    = 50 * time.Millisecond
	// maxSplitKeys and splitsPerPoll bound how long one poll holds the range map's lock.
	maxSplitKeys  = 4096
	splitsPerPoll = 16
)

// SplitAt has ranges split until one begins at each key, and returns those. If the splits stall, it
// also returns the keys that are left. A key at which a range begins already is no error.
func SplitAt(
	ctx context.Context, l *Leader, keys [][]byte,
) (begun []rangemap.RangeID, left [][]byte, err error) {
	left, err = boundsAt(keys)
	if err != nil {
		return nil, keys, l.Confirmed(ctx, err)
	}
	lastSplit := time.Now()
	for ; len(left) > 0 && time.Since(lastSplit) < splitTimeout; time.Sleep(splitPoll) {
		// A range takes one split at a time. In key order, all remaining keys would always be in
		// the last range. In random order, there are soon many ranges to split in parallel.
		rand.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
		err := l.Inspect(ctx, func(m *rangemap.Map, p *planner.Planner, _ time.Duration) error {
			asked := map[rangemap.RangeID]bool{}
			left = slices.DeleteFunc(left, func(key []byte) bool {
				holder, ok := m.At(key)
				if ok && bytes.Equal(holder.Start, key) {
					begun = append(begun, holder.ID)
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
			return begun, left, err
		}
	}
	return begun, left, l.Confirm(ctx)
}

func boundsAt(keys [][]byte) (bounds [][]byte, err error) {
	if len(keys) > maxSplitKeys {
		return nil, fmt.Errorf("%w: split at %d keys or fewer at a time", ErrInvalid, maxSplitKeys)
	}
	for _, key := range keys {
		if len(key) > rangemap.MaxKeyBytes {
			return nil, fmt.Errorf("%w: split at keys of %d bytes or fewer",
				ErrInvalid, rangemap.MaxKeyBytes)
		}
		key = rangemap.CutSuffix(key)
		if err := rangemap.CheckNewBound(key); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		bounds = append(bounds, key)
	}
	return bounds, nil
}
