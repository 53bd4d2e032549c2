package placement

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ledgerline/meridian/internal/atlas"
)

// inboxSize reports of one stream wait at most, and take a fraction of a millisecond to absorb. Beyond that
// the stream is not read, so the transport holds the node back and nothing is sent twice.
const inboxSize = 128

// trays are lent to inboxes while they have reports. The memory of each report is used again for the next
// in its place, so a flood leaves no garbage.
var trays = sync.Pool{New: func() any { return new(tray) }}

type tray struct {
	reports [inboxSize]atlas.Range
	len     int
}

// inbox holds a stream's reports, at most one of each range, until they are absorbed.
type inbox struct {
	// emptied holds one signal at most.
	emptied chan struct{}

	mu sync.Mutex
	// waiting is nil if no report is.
	waiting *tray
}

// add copies a report in, waiting for room if it must. It says whether the inbox was empty.
func (in *inbox) add(ctx context.Context, r atlas.Range) (first bool, err error) {
	for {
		in.mu.Lock()
		if first = in.waiting == nil; first {
			in.waiting = trays.Get().(*tray)
		}
		added, err := in.waiting.add(r)
		in.mu.Unlock()
		if added || err != nil {
			return first, err
		}
		select {
		case <-in.emptied:
		case <-ctx.Done():
			return false, context.Cause(ctx)
		}
	}
}

func (t *tray) add(r atlas.Range) (added bool, err error) {
	place := 0
	for place < t.len && t.reports[place].ID != r.ID {
		place++
	}
	if place == inboxSize {
		return false, nil
	}
	old := &t.reports[place]
	switch {
	case place == t.len:
		t.len++
	case !sameShape(&r, old):
		// It might be rejected where the waiting one would not, so it must not replace that.
		return false, nil
	case r.Epoch.Version < old.Epoch.Version || r.Epoch.ConfVer < old.Epoch.ConfVer || r.Term < old.Term:
		return false, fmt.Errorf("%w: range %d has already reported epoch %v in Raft term %d", atlas.ErrStale, r.ID, old.Epoch, old.Term)
	}
	r.Start, r.End = append(old.Start[:0], r.Start...), append(old.End[:0], r.End...)
	r.Replicas = append(old.Replicas[:0], r.Replicas...)
	*old = r
	return true, nil
}

// sameShape says whether r has the keys and nodes of old, and is at least as fresh.
func sameShape(r, old *atlas.Range) bool {
	return bytes.Equal(r.Start, old.Start) && bytes.Equal(r.End, old.End) && (r.Fresh || !old.Fresh) &&
		slices.EqualFunc(r.Replicas, old.Replicas, func(a, b atlas.Replica) bool { return a.Node == b.Node })
}

// empty lends the waiting reports to absorb. There must be some.
func (in *inbox) empty(absorb func([]atlas.Range)) {
	in.mu.Lock()
	t := in.waiting
	in.waiting = nil
	in.mu.Unlock()
	select {
	case in.emptied <- struct{}{}:
	default:
	}
	absorb(t.reports[:t.len])
	t.len = 0
	trays.Put(t)
}
