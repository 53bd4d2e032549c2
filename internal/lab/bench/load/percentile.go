package load

import (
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
	// LagP99Ms and ReadLagP99Ms are the generator's own part of the waits: how late it made
	// requests, and how late it read their answers.
	LagP99Ms     float64 `json:"lag_p99_ms"`
	ReadLagP99Ms float64 `json:"read_lag_p99_ms"`
	Errors       int64   `json:"errors"`
}

// Sum sums up the waits that ended in some moments. The moments must have come from Plan.Watch,
// since only those carry their histograms.
func Sum(moments []Moment) (s Span) {
	if len(moments) == 0 {
		return s
	}
	s.Seconds = (time.Duration(len(moments)) * MomentLength).Seconds()
	for _, m := range moments {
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
	s.LagP99Ms = percentileMs(histogramOf(moments, lags), 99)
	s.ReadLagP99Ms = percentileMs(histogramOf(moments, readLags), 99)
	return s
}

// IsGeneratorBound says that the generator's own delays may be over half of the p99 wait, which
// then says little of the servers.
func (s Span) IsGeneratorBound() bool { return s.LagP99Ms+s.ReadLagP99Ms > s.P99Ms/2 }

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
