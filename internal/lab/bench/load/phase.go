package load

import (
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
	Counts

	waits *hdrhistogram.Histogram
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
		all = append(all, Phase{FromSeconds: start.Seconds(), waits: newHistogram()})
	}
	return all
}

func (all phases) add(sinceStart time.Duration, t *tick, waits *hdrhistogram.Histogram) {
	for i := range slices.Backward(all) {
		if p := &all[i]; p.FromSeconds <= sinceStart.Seconds() {
			p.add(t.Counts)
			p.waits.Merge(waits)
			p.LongestStallMs = max(p.LongestStallMs, ms(t.Worst))
			return
		}
	}
}

func (all phases) finish() []Phase {
	for i := range all {
		p := &all[i]
		p.P50Ms = min(percentileMs(p.waits, 50), p.LongestStallMs)
		p.P99Ms = min(percentileMs(p.waits, 99), p.LongestStallMs)
	}
	return all
}
