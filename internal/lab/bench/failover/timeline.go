package failover

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
)

// timeline collects the moments of a running load, each of which sums up 100 ms.
type timeline struct {
	mu      sync.Mutex
	moments []load.Moment
	grew    chan struct{} // Holds a token if moments has grown since await last looked.
}

func newTimeline() *timeline { return &timeline{grew: make(chan struct{}, 1)} }

func (t *timeline) add(m load.Moment) {
	t.mu.Lock()
	t.moments = append(t.moments, m)
	t.mu.Unlock()
	select {
	case t.grew <- struct{}{}:
	default:
	}
}

func (t *timeline) all() []load.Moment {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clip(t.moments)
}

// await waits until the latest moment ends after from and satisfies wanted.
func (t *timeline) await(ctx context.Context, from time.Time, wanted func(load.Moment) bool) error {
	for {
		all := t.all()
		if len(all) > 0 && end(all[len(all)-1]).After(from) && wanted(all[len(all)-1]) {
			return nil
		}
		select {
		case <-t.grew:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func anyMoment(load.Moment) bool { return true }

// flowing reports whether no gateway was stuck in a moment: some requests were answered, and none
// waited through all of it.
func flowing(m load.Moment) bool { return m.Count > 0 && m.Overdue == 0 }

func end(m load.Moment) time.Time { return time.UnixMilli(m.UnixMs).Add(load.MomentLength) }

// between returns the moments that end after from, and no later than to.
func between(moments []load.Moment, from, to time.Time) []load.Moment {
	firstAfter := func(t time.Time) int {
		return sort.Search(len(moments), func(i int) bool { return end(moments[i]).After(t) })
	}
	return moments[firstAfter(from):firstAfter(to)]
}

func answers(moments []load.Moment) (count int64) {
	for _, m := range moments {
		count += m.Count
	}
	return count
}

func worstMs(moments []load.Moment) (worst float64) {
	for _, m := range moments {
		worst = max(worst, m.WorstMs)
	}
	return worst
}
