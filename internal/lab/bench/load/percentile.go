package load

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// waitCounts holds only the buckets of a histogram that are not empty. Keeping a whole histogram
// for each moment would take a gigabyte an hour.
type waitCounts []hdrhistogram.Bar

func countWaits(waits *hdrhistogram.Histogram) waitCounts {
	var counts waitCounts
	for _, bar := range waits.Distribution() {
		if bar.Count > 0 {
			counts = append(counts, bar)
		}
	}
	return counts
}

// Span sums up some consecutive moments.
type Span struct {
	Seconds float64 `json:"seconds"`
	PerS    float64 `json:"per_s"`
	// MessagesPerS is what the gateways sent for timestamps, retries and races included.
	MessagesPerS float64 `json:"messages_per_s"`
	P50Ms        float64 `json:"p50_ms"`
	P99Ms        float64 `json:"p99_ms"`
	P999Ms       float64 `json:"p999_ms"`
	WorstMs      float64 `json:"worst_ms"`
	// QuietP99Ms is the p99 wait at the quieter half of the gateways.
	QuietP99Ms   float64 `json:"quiet_p99_ms"`
	RoutesPerS   float64 `json:"routes_per_s"`
	RouteP99Ms   float64 `json:"route_p99_ms"`
	RouteWorstMs float64 `json:"route_worst_ms"`
	// OwnLagP99Ms is the generator's own part of a wait: how late it made the request, sent the
	// batch and read the answer. Unless the clients are polled, it is only an estimate: the p99 of
	// the first plus that of the last.
	OwnLagP99Ms float64 `json:"own_lag_p99_ms"`
	// WorkersBusy is the share of their time in which the workers of polled clients had work.
	WorkersBusy float64 `json:"workers_busy,omitempty"`
	Errors      int64   `json:"errors"`
}

// Sum sums up the waits that ended in some moments. The moments must have come from Plan.Watch,
// since only those carry their histograms.
func Sum(moments []Moment) (s Span) {
	if len(moments) == 0 {
		return s
	}
	s.Seconds = (time.Duration(len(moments)) * MomentLength).Seconds()
	var spent WorkerTime
	for _, m := range moments {
		spent.add(m.time)
		s.WorstMs = max(s.WorstMs, m.WorstMs)
		s.PerS += float64(m.Count) / s.Seconds
		s.MessagesPerS += float64(m.FirstAttempts+m.Extras) / s.Seconds
		s.Errors += m.Errors
	}
	all := histogramOf(moments, waits)
	s.P50Ms = min(percentileMs(all, 50), s.WorstMs)
	s.P99Ms = min(percentileMs(all, 99), s.WorstMs)
	s.P999Ms = min(percentileMs(all, 99.9), s.WorstMs)
	s.QuietP99Ms = min(percentileMs(histogramOf(moments, quietWaits), 99), s.WorstMs)
	routes := histogramOf(moments, routeWaits)
	s.RoutesPerS = float64(routes.TotalCount()) / s.Seconds
	s.RouteP99Ms = percentileMs(routes, 99)
	s.RouteWorstMs = percentileMs(routes, 100)
	if busy := spent.Loop + spent.Goroutines; busy > 0 {
		s.WorkersBusy = float64(busy) / float64(busy+spent.Idle)
		s.OwnLagP99Ms = percentileMs(histogramOf(moments, ownLags), 99)
	} else {
		s.OwnLagP99Ms = percentileMs(histogramOf(moments, lags), 99) +
			percentileMs(histogramOf(moments, readLags), 99)
	}
	return s
}

// IsGeneratorBound says that the generator's own delays may be over a fifth of the p99 wait.
func (s Span) IsGeneratorBound() bool { return s.OwnLagP99Ms > s.P99Ms/5 }

// Second sums up the waits that ended in one second of a Span.
type Second struct {
	// Index counts from 0, at the start of the span.
	Index   int     `json:"index"`
	P99Ms   float64 `json:"p99_ms"`
	WorstMs float64 `json:"worst_ms"`
	// WorstOwnLagMs shows whether the generator itself stood still.
	WorstOwnLagMs float64 `json:"worst_own_lag_ms"`
}

// BySecond shows the spells that the percentiles of a long span would hide.
func BySecond(moments []Moment) (seconds []Second) {
	for chunk := range slices.Chunk(moments, int(time.Second/MomentLength)) {
		s := Sum(chunk)
		var lagMs float64
		for _, which := range []series{lags, readLags, ownLags} {
			lagMs = max(lagMs, percentileMs(histogramOf(chunk, which), 100))
		}
		seconds = append(seconds, Second{len(seconds), s.P99Ms, s.WorstMs, lagMs})
	}
	return seconds
}

func histogramOf(moments []Moment, which series) *hdrhistogram.Histogram {
	all := newHistogram()
	for _, m := range moments {
		if m.counts == nil {
			continue
		}
		for _, bar := range m.counts[which] {
			_ = all.RecordValues(bar.To, bar.Count)
		}
	}
	return all
}
