package machine

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

// A CPU quota lets a process run flat out for part of each period, commonly 100 ms, and stops it
// for the rest. That adds tens of milliseconds to its answers while its mean use looks low.

const (
	// A quota throttles a process if it has stopped it in over one of throttledOneIn periods,
	// during the last quotaSeconds. That is enough to set the p99.
	throttledOneIn = 50
	quotaSeconds   = 30
)

// quotaUse counts the periods of a CPU quota, and those in which it ran out.
type quotaUse struct{ periods, throttled uint64 }

// Throttling knows whether a CPU quota has lately throttled this process.
type Throttling struct {
	isOn atomic.Bool
	// recent has one reading for each second, the oldest first.
	recent []quotaUse
}

// IsOn never waits.
func (t *Throttling) IsOn() bool { return t.isOn.Load() }

// Watch keeps IsOn up to date until ctx ends.
func (t *Throttling) Watch(ctx context.Context) {
	for Sleep(ctx, time.Second) {
		t.note(readQuotaUse())
	}
}

func (t *Throttling) note(use quotaUse) {
	t.recent = append(t.recent[max(len(t.recent)-quotaSeconds, 0):], use)
	periods := int64(use.periods - t.recent[0].periods)
	throttled := int64(use.throttled - t.recent[0].throttled)
	isOn := periods > 0 && throttled*throttledOneIn > max(periods, throttledOneIn)
	if !t.isOn.Swap(isOn) && isOn {
		slog.Warn("a CPU quota throttles this process: raise its limit, or give it whole cores",
			"throttled_periods", throttled, "periods", periods)
	}
}
