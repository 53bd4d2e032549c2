package load

import (
	"fmt"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Phase sums up the answers that came in one part of a run. It is computed during the merge because
// the percentiles of moments cannot be combined afterwards.
type Phase struct {
	FromSeconds    float64 `json:"from_seconds"`
	P50Ms          float64 `json:"p50_ms"`
	P99Ms          float64 `json:"p99_ms"`
	LongestStallMs float64 `json:"longest_stall_ms"`
	// LagP99Ms is how late the generator made requests, and MessagesPerS what they were sent in.
	LagP99Ms     float64 `json:"lag_p99_ms"`
	MessagesPerS float64 `json:"messages_per_s"`
	RoutesPerS   float64 `json:"routes_per_s,omitempty"`
	RouteP99Ms   float64 `json:"route_p99_ms,omitempty"`
	RouteWorstMs float64 `json:"route_worst_ms,omitempty"`
	// StartingSeconds is for how long some gateway was stopped, or had yet to start again.
	StartingSeconds float64 `json:"starting_seconds,omitempty"`
	Counts

	series          [seriesCount]*hdrhistogram.Histogram
	sent            Sent
	lasted, started time.Duration
}

func (p Phase) String() string {
	line := fmt.Sprintf("from %-9s p50 %.3f ms, p99 %.3f ms, longest stall %.3f ms; "+
		"own lag %.1f ms, %.0f messages a second",
		fmt.Sprint(p.FromSeconds, " s"), p.P50Ms, p.P99Ms, p.LongestStallMs,
		p.LagP99Ms, p.MessagesPerS)
	if p.RoutesPerS > 0 {
		line += fmt.Sprintf("; %.0f routes a second, p99 %.0f ms, longest %.0f ms",
			p.RoutesPerS, p.RouteP99Ms, p.RouteWorstMs)
	}
	if p.StartingSeconds > 0 {
		line += fmt.Sprintf("; restarting for %.1f s", p.StartingSeconds)
	}
	return line
}

// phases are in order, and the first begins with the run.
type phases []Phase

// newPhases cuts a run at the given times from its start. Without any there are no phases.
func newPhases(cuts []time.Duration) (all phases) {
	if len(cuts) == 0 {
		return nil
	}
	starts := append([]time.Duration{0}, cuts...)
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		p := Phase{FromSeconds: start.Seconds()}
		for which := range p.series {
			p.series[which] = newHistogram()
		}
		all = append(all, p)
	}
	return all
}

func (all phases) add(sinceStart time.Duration, t *tick) {
	for i := range slices.Backward(all) {
		if all[i].FromSeconds <= sinceStart.Seconds() {
			all[i].addTick(t)
			return
		}
	}
}

func (p *Phase) addTick(t *tick) {
	p.add(t.Counts)
	p.sent.Add(t.Sent)
	for which, each := range t.series() {
		p.series[which].Merge(hdrhistogram.Import(each.Counted))
	}
	p.LongestStallMs = max(p.LongestStallMs, ms(t.Worst))
	p.lasted += tickLength
	if t.Starting > 0 {
		p.started += tickLength
	}
}

func (all phases) finish() []Phase {
	for i := range all {
		p := &all[i]
		seconds := max(p.lasted, tickLength).Seconds()
		p.P50Ms = min(percentileMs(p.series[waits], 50), p.LongestStallMs)
		p.P99Ms = min(percentileMs(p.series[waits], 99), p.LongestStallMs)
		p.LagP99Ms = percentileMs(p.series[lags], 99)
		p.MessagesPerS = float64(p.sent.FirstAttempts+p.sent.Extras) / seconds
		p.RoutesPerS = float64(p.series[routeWaits].TotalCount()) / seconds
		p.RouteP99Ms = percentileMs(p.series[routeWaits], 99)
		p.RouteWorstMs = percentileMs(p.series[routeWaits], 100)
		p.StartingSeconds = p.started.Seconds()
	}
	return all
}
