package planner

import (
	"math"
	"slices"
)

const (
	// trialSlowShare is the fraction of their rate that copies keep in the slow stretches of a
	// trial.
	trialSlowShare = 1.0 / 8
	// A stretch has stretchSamples surveys. The first unsettledSamples after a change of rate still
	// show the rate before.
	stretchSamples   = 5
	unsettledSamples = 2
	// On saturated links of 40 Mbit/s, latency stayed high for over 2.5 s after the copies had been
	// slowed. So a slow stretch goes on, for up to maxStretchSamples surveys, while the latency is
	// still falling or is over saturatedTimes the baseline.
	maxStretchSamples = 14
	saturatedTimes    = 8
)

// A trial is three stretches of time, in which copies run slowly, at their usual rate, and slowly
// again. Its latencies are logarithms, as a throttle's are.
type trial struct {
	// results has the latency at the end of each finished stretch, and samples all of the present
	// one.
	results, samples []float64
}

func (t *trial) isSlow() bool { return len(t.results)%2 == 0 }

// add takes one survey's latency, and says whether that ends a stretch.
func (t *trial) add(sample, baseline, margin float64) bool {
	t.samples = append(t.samples, sample)
	if len(t.samples) < stretchSamples {
		return false
	}
	settled := t.samples[len(t.samples)-(stretchSamples-unsettledSamples):]
	falling := sample < settled[0]-margin && sample > baseline+margin
	saturated := baseline != 0 && sample > baseline+math.Log(saturatedTimes)
	if t.isSlow() && (falling || saturated) && len(t.samples) < maxStretchSamples {
		return false
	}
	// A slow stretch is judged by its mean, and the fast one by its lowest sample. A delay that the
	// copies cause lasts for the whole fast stretch, and a burst of noise seldom does.
	latency := slices.Min(settled)
	if t.isSlow() {
		latency = 0
		for _, each := range settled {
			latency += each / float64(len(settled))
		}
	}
	t.results = append(t.results, latency)
	t.samples = nil
	return true
}
