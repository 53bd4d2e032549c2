package placement

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ledgerline/meridian/internal/atlas"
)

// inboxSize reports wait at most, and take a millisecond or two to absorb. Beyond that their streams are not
// read, so the transport holds the nodes back and nothing is sent twice.
const inboxSize = 1024

type report struct {
	atlas.Range
	from *Session
}

// inbox holds reports between the streams that bring them and the one goroutine that absorbs them. It has
// at most one of each range.
type inbox struct {
	// turn is held by the one stream that is adding, so that room wakes one goroutine and not hundreds.
	turn sync.Mutex
	// filled and emptied each hold one signal at most.
	filled, emptied chan struct{}

	mu      sync.Mutex
	waiting []report
	placeOf map[atlas.RangeID]int
}

func newInbox() *inbox {
	return &inbox{filled: make(chan struct{}, 1), emptied: make(chan struct{}, 1), placeOf: map[atlas.RangeID]int{}}
}

// add copies a report in, and waits for room if it must. The caller holds turn.
func (in *inbox) add(ctx context.Context, r report) error {
	for {
		if added, err := in.tryAdd(r); added || err != nil {
			signal(in.filled)
			return err
		}
		select {
		case <-in.emptied:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (in *inbox) tryAdd(r report) (bool, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	place, waits := in.placeOf[r.ID]
	switch {
	case waits:
		old := &in.waiting[place]
		if r.Epoch.Before(old.Epoch) || r.Term != 0 && r.Term < old.Term {
			return false, fmt.Errorf("%w: range %d has since reported epoch %v in Raft term %d", atlas.ErrStale, r.ID, old.Epoch, old.Term)
		}
		// Only a like report is sure to be accepted if the waiting one would be. Another waits its turn.
		if !r.sameShape(old) {
			return false, nil
		}
	case len(in.waiting) == inboxSize:
		return false, nil
	default:
		place = len(in.waiting)
		in.placeOf[r.ID] = place
		if cap(in.waiting) == 0 {
			in.waiting = make([]report, 0, inboxSize)
		}
		in.waiting = in.waiting[:place+1]
	}
	// The memory of the report that last had this place is used again, so a flood leaves no garbage.
	old := &in.waiting[place]
	r.Start, r.End = append(old.Start[:0], r.Start...), append(old.End[:0], r.End...)
	r.Replicas = append(old.Replicas[:0], r.Replicas...)
	*old = r
	return true, nil
}

// sameShape says whether r has the keys and nodes of old, and is at least as fresh.
func (r *report) sameShape(old *report) bool {
	return bytes.Equal(r.Start, old.Start) && bytes.Equal(r.End, old.End) && (r.Fresh || !old.Fresh) &&
		slices.EqualFunc(r.Replicas, old.Replicas, func(a, b atlas.Replica) bool { return a.Node == b.Node })
}

// swap returns the waiting reports, and takes back those that it returned the last time.
func (in *inbox) swap(absorbed []report) []report {
	in.mu.Lock()
	defer in.mu.Unlock()
	waiting := in.waiting
	in.waiting = absorbed[:0]
	clear(in.placeOf)
	signal(in.emptied)
	return waiting
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
