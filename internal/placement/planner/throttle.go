package planner

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// The budgets are upper limits, and the hardware may bear less. The throttle slows copies further
// if they delay clients.
//
// The obvious rule is to slow the copies whenever the foreground latency rises. But latency rises
// for many reasons, and most of all during a repair: a node has just died, and the others have
// taken on its load. That rule would make repair crawl when it is needed most. So a rise is no
// evidence against the copies. It only starts an experiment, called a trial, in which the copies
// are slowed down, sped up, and slowed down again (trial.go). They are blamed, and lose part of
// their rate, only if the latency follows both changes by more than its noise explains. Otherwise
// they are cleared, and the higher latency becomes the new baseline. journal/throttle.md has the
// designs that were measured.
//
// A throttled copy keeps its whole reservation, and is told to use less of it. So a change takes
// effect at once, and no order of late commands can exceed a budget.

const (
	// A throttle's share never falls below minShare, whatever the copies cost. While some range is
	// short of replicas, it never falls below minRepairShare.
	minShare       = 1.0 / 16
	minRepairShare = 1.0 / 4
	// The share is controlled by multiplicative increase and multiplicative decrease (MIMD). It is
	// multiplied by backOff at each rise that the copies are blamed for, and by regrowth at each
	// survey. While the copies are blamed it grows by the smaller blamedRegrowth, because it is
	// then known to be near a harmful rate.
	backOff        = 0.7
	regrowth       = 1 + 1.0/64
	blamedRegrowth = 1 + 1.0/256

	// Copies have a slow start. They begin at firstRamp of their rate, which is multiplied by
	// rampGrowth at each survey, and so reach the full rate in 2 s. The growth pauses while the
	// latency is over rampTolerance times the baseline.
	firstRamp     = 0.5
	rampGrowth    = 1.2
	rampTolerance = 2

	// A trial's verdict stands for verdictSamples surveys (30 s), which bounds the time that trials
	// cost. That doubles each time in a row that the copies are cleared, up to maxDoublings times.
	verdictSamples = 60
	maxDoublings   = 2

	// These are the factors by which latency may exceed the baseline. The mean of all nodes is
	// steadier than one node's figure, so a smaller rise of it can be believed.
	clusterTolerance = 1.4
	nodeTolerance    = 3.0
	// blamedMargin is the fraction of that tolerance, as a logarithm, that is left once the copies
	// have been blamed.
	blamedMargin = 2.0 / 3
	// A rise counts once its cumulative sum (CUSUM) exceeds alarmDeviations times the noise. In a
	// trial, a change counts if it exceeds proofDeviations times the noise.
	alarmDeviations = 4
	proofDeviations = 1
	// minNoise stands in for the noise until some has been seen.
	minNoise = 0.01
	// A node's latency enters the mean as at most maxOverMedian times the median, so that one sick
	// or lying node cannot set the mean.
	maxOverMedian = 16
	// noiseFloor is added to every latency, so that a rise of microseconds does not count.
	noiseFloor = 500 * time.Microsecond
)

// A throttle finds the share of their rates that copies can use without delaying the foreground, on
// one node or in the whole cluster. It keeps latencies as logarithms, so that one stall does not
// outweigh many samples.
type throttle struct {
	// share runs from minShare to 1.
	share float64
	// baseline is the latency that there would be without copies, or 0 if that is unknown.
	baseline float64
	// level is an exponentially weighted moving average (EWMA) of the samples. noise is an EWMA of
	// their distance from level.
	level, noise float64
	// excess is the CUSUM of how far the samples have been above what is tolerated.
	excess float64
	// unsettled counts the surveys until the last cut of the share will show.
	unsettled int
	// trial is nil unless one is under way.
	trial *trial
	// blamed is the last trial's verdict, which stands for verdictLeft more surveys. timesCleared
	// counts the trials in a row that have cleared the copies.
	blamed       bool
	verdictLeft  int
	timesCleared int
}

// clusterThrottle is the throttle for the mean latency of all nodes. It also has the slow start.
type clusterThrottle struct {
	throttle
	// ramp is a further factor on the rate of every copy, from firstRamp to 1.
	ramp float64
}

// observe takes one survey's latency, in any unit, or zero if there were no requests. copying says
// whether any copies were running, and floor is the lowest share that is allowed now.
func (t *throttle) observe(latency float64, copying bool, tolerance, floor float64) {
	t.verdictLeft = max(t.verdictLeft-1, 0)
	t.unsettled = max(t.unsettled-1, 0)
	sample := math.Log(latency)
	switch {
	case latency == 0:
		t.trial = nil
		t.share *= regrowth
	case t.trial != nil:
		t.judgeTrial(sample, math.Log(tolerance))
	case !copying:
		t.track(sample)
		// The death of a node changes the latency shortly before its repair, so this follows fast.
		t.level += (sample - t.level) / 8
		t.baseline = t.level
		t.excess = 0
		t.blamed = t.blamed && t.verdictLeft > 0
		t.share *= regrowth
	case t.unsettled == 0:
		t.watch(sample, math.Log(tolerance))
	}
	t.share = min(max(t.share, floor), 1)
}

// track adds a sample to the averages level and noise.
func (t *throttle) track(sample float64) {
	if t.level == 0 {
		t.level = sample
	}
	// One sample's effect on noise is bounded. Otherwise the very rise that is to be judged would
	// be taken for noise.
	t.noise += (min(math.Abs(sample-t.level), 2*t.noise+0.1) - t.noise) / 16
	t.level += (sample - t.level) / 16
}

// watch looks for a lasting rise while copies run. margin is the logarithm of the tolerance.
func (t *throttle) watch(sample, margin float64) {
	growth := regrowth
	if t.blamed {
		margin *= blamedMargin
		growth = blamedRegrowth
	}
	noise := max(t.noise, minNoise)
	// One sample's contribution is bounded, so that it takes at least three to raise the alarm.
	above := min(sample-t.baseline-max(margin, noise), alarmDeviations*noise/2.5)
	t.excess = max(t.excess+above, 0)
	// A delay that the copies are known to cause must not be averaged into the noise.
	if !t.blamed || above <= 0 {
		t.track(sample)
	}
	// The baseline follows the latency down. One that was measured during a disturbance would
	// otherwise hide the delay that copies cause afterwards.
	t.baseline = min(t.baseline, t.level+t.noise)
	if t.excess <= alarmDeviations*noise {
		t.share *= growth
		return
	}
	t.excess = 0
	switch {
	case t.verdictLeft == 0:
		t.trial = new(trial)
	case t.blamed:
		t.cut(backOff)
	default:
		// The last trial showed that such rises have another cause.
		t.share *= regrowth
	}
}

// cut lowers the share, and ignores the next samples, which still show the old rate.
func (t *throttle) cut(factor float64) {
	t.share *= factor
	t.unsettled = unsettledSamples + 1
}

// judgeTrial adds a sample to the trial. It ends the trial once the latency has failed to follow a
// change of rate, or has followed both. The rise that began the trial does not count as evidence:
// any burst of noise passes by itself, and would seem to respond to the first slowdown.
func (t *throttle) judgeTrial(sample, margin float64) {
	if !t.trial.add(sample, t.baseline, margin) || len(t.trial.results) < 2 {
		return
	}
	results := t.trial.results
	slow := results[0]
	fast := results[1]
	if len(results) == 3 {
		slow = max(slow, results[2])
	}
	// Copies that are already throttled are meant to cost less than the margin. A smaller effect is
	// therefore enough to keep them blamed.
	required := margin
	if t.blamed && t.share < 1 {
		required = margin / 3
	}
	follows := fast-slow > max(required, proofDeviations*t.noise)
	switch {
	case !follows:
		t.clearCopies(max(slow, fast))
	case len(results) == 3:
		t.blameCopies(slow, fast, margin)
	}
}

// blameCopies ends a trial in which the latency followed the copies' rate. slow and fast are the
// latencies of its stretches. The share is cut in proportion to the excess, but by at most backOff
// twice.
func (t *throttle) blameCopies(slow, fast, margin float64) {
	// If latency stayed high in the slow stretches, part of the rise has another cause, and the
	// baseline moves up. That is not concluded from a first trial, in which the queues that the
	// copies had built may simply have outlasted the slow stretches.
	hasOtherCause := t.blamed && slow > t.baseline+margin
	if hasOtherCause || t.baseline == 0 {
		t.baseline = slow
	}
	t.cut(min(max(math.Exp(t.baseline+margin-fast), backOff*backOff), 1))
	t.level = t.baseline
	t.trial = nil
	t.blamed = true
	t.timesCleared = 0
	t.verdictLeft = 2 * verdictSamples
}

// clearCopies ends a trial in which the latency did not follow the copies' rate.
func (t *throttle) clearCopies(latency float64) {
	t.baseline = latency
	t.level = latency
	t.trial = nil
	t.blamed = false
	if t.share < 1 {
		// The trial was at a reduced rate, and says nothing about a higher one. So the rate is
		// doubled with no standing verdict, and another trial may follow at once.
		t.share *= 2
		return
	}
	t.verdictLeft = verdictSamples << t.timesCleared
	t.timesCleared = min(t.timesCleared+1, maxDoublings)
}

// allowed is the share of their rates that copies may use at this moment.
func (t *throttle) allowed() float64 {
	if t.trial != nil && t.trial.isSlow() {
		return t.share * trialSlowShare
	}
	return t.share
}

// surveyThrottles feeds the nodes' latencies to the throttles, and must be called once in each
// surveyEvery. There is a throttle for the cluster as well as one for each node. A transaction
// touches several nodes, so it suffers from stalls that are too rare to show on any one of them.
func (p *Planner) surveyThrottles() {
	floor := minShare
	if p.tasks.counts.Degraded > 0 {
		floor = minRepairShare
	}
	mean := p.meanLatencyNanos()
	// A new leader has yet to hear the nodes, which is not the same as their having no clients.
	if mean > 0 || p.now-p.ranges.TermStart() > takeoverPeriod {
		copying := p.budgets.cluster.copies > 0 || p.budgets.cluster.assumed != Budget{} ||
			p.isCatchingUp
		p.throttle.observe(mean, copying, clusterTolerance, floor)
		p.throttle.updateRamp(mean, copying, floor)
	}
	for _, n := range p.nodes.all {
		// Two trials at once would spoil each other's evidence.
		if !n.Fresh || n.gone() || n.overdue || p.throttle.trial != nil {
			n.throttle.trial = nil
			n.throttle.share = max(n.throttle.share, floor)
			continue
		}
		// What all nodes have in common is left to the cluster's throttle.
		percentOfMean := 100 * n.latencyNanos() / max(mean, 1)
		copying := n.in.copies+n.out.copies+n.Stats.CopiesIn+n.Stats.CopiesOut > 0
		n.throttle.observe(percentOfMean, copying, nodeTolerance, floor)
	}
}

// updateRamp gives copies a slow start. A link that is only just saturated builds up its queue
// slowly, so the trial then comes before clients have fallen far behind.
func (t *clusterThrottle) updateRamp(latency float64, copying bool, floor float64) {
	switch {
	case latency == 0:
		t.ramp = 1
	case t.blamed:
		// The ramp is folded into the share. From here on the throttle alone raises the rate.
		t.share = max(t.share*t.ramp, floor)
		t.ramp = 1
	case !copying:
		t.ramp = max(t.ramp/rampGrowth, firstRamp)
	case t.trial == nil && math.Log(latency/rampTolerance) < t.baseline+t.noise:
		t.ramp = min(t.ramp*rampGrowth, 1)
	}
}

// latencyNanos is zero for a node that has no clients, or has not been heard lately.
func (n *node) latencyNanos() float64 {
	if !n.Fresh || n.gone() || n.overdue || n.Stats.Latency == 0 {
		return 0
	}
	return float64(n.Stats.Latency + noiseFloor)
}

// meanLatencyNanos is zero if no node has clients.
func (p *Planner) meanLatencyNanos() float64 {
	var latencies []float64
	for _, n := range p.nodes.all {
		if latency := n.latencyNanos(); latency > 0 {
			latencies = append(latencies, latency)
		}
	}
	slices.Sort(latencies)
	var sum float64
	for _, latency := range latencies {
		sum += min(latency, maxOverMedian*latencies[(len(latencies)-1)/2])
	}
	return sum / float64(max(len(latencies), 1))
}

// throttledBytesPerS is the rate that a copy is told: its reserved rate, reduced by the strictest
// of its three throttles. It is not reduced below what the copy needs to outpace the range's
// writes, or the copy would never end.
func (p *Planner) throttledBytesPerS(r *rangemap.Range, m *move) int64 {
	source := m.reservation.source
	share := min(source.throttle.allowed(), p.node(m.To).throttle.allowed())
	share = min(share, p.throttle.ramp*p.throttle.allowed())
	if share == 1 {
		return m.BytesPerS
	}
	full := m.BytesPerS
	if m.Reason.Cause == Adopted {
		// Its rate may have been throttled already, and must not shrink with every failover.
		full = max(full, p.budgets.firstBytesPerS(m.reservation))
	}
	return min(max(int64(share*float64(full)), neededBytesPerS(r), 1), m.BytesPerS)
}

// retuneCopies sends a new rate to each running copy whose throttles have changed, or that can
// borrow budget because other copies have ended. elapsed is the time since the last round.
func (p *Planner) retuneCopies(elapsed time.Duration) {
	for _, id := range slices.Sorted(maps.Keys(p.copying)) {
		m := p.copying[id]
		r, exists := p.ranges.Range(id)
		if m.reservation == nil || !exists {
			delete(p.copying, id)
			continue
		}
		if m.sent.Kind != AddLearner || !m.added || m.abandoned || m.BytesPerS == 0 {
			continue
		}
		m.extendDeadlines(time.Duration(float64(elapsed) * m.withheld))
		p.lendIdleBudget(&r, m)
		if p.throttledBytesPerS(&r, m) != m.sent.BytesPerS {
			m.resendAt = p.now
			p.review(id, false)
		}
	}
}
