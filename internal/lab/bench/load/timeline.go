package load

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// Timeline collects the moments of a running load, each of which sums up 100 ms.
type Timeline struct {
	mu      sync.Mutex
	moments []Moment
	grew    chan struct{} // Holds a token if moments has grown since Await last looked.
}

// NewTimeline returns an empty timeline. One goroutine at a time may Await it.
func NewTimeline() *Timeline { return &Timeline{grew: make(chan struct{}, 1)} }

// Add is a Plan.Watch.
func (t *Timeline) Add(m Moment) {
	t.mu.Lock()
	t.moments = append(t.moments, m)
	t.mu.Unlock()
	select {
	case t.grew <- struct{}{}:
	default:
	}
}

// All returns the moments so far.
func (t *Timeline) All() []Moment {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clip(t.moments)
}

// Await waits until the latest moment ends after from and satisfies wanted.
func (t *Timeline) Await(ctx context.Context, from time.Time, wanted func(Moment) bool) error {
	for {
		all := t.All()
		if len(all) > 0 && all[len(all)-1].End().After(from) && wanted(all[len(all)-1]) {
			return nil
		}
		select {
		case <-t.grew:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// AnyMoment is for Await, and accepts every moment.
func AnyMoment(Moment) bool { return true }

// Flowing reports whether no gateway was stuck in a moment: some requests were answered, and none
// waited through all of it.
func Flowing(m Moment) bool { return m.Count > 0 && m.Overdue == 0 }

// End is when the moment ended.
func (m Moment) End() time.Time { return time.UnixMilli(m.UnixMs).Add(MomentLength) }

// Between returns the moments that end after from, and no later than to.
func Between(moments []Moment, from, to time.Time) []Moment {
	firstAfter := func(t time.Time) int {
		return sort.Search(len(moments), func(i int) bool { return moments[i].End().After(t) })
	}
	return moments[firstAfter(from):firstAfter(to)]
}
