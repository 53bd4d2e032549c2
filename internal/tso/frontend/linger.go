package frontend

// This file finds how long gateways' batches should linger after their first request.
//
// The pacer's interval is a pause after each batch. A quiet gateway has nearly always finished its
// pause, so each of its requests is still a message, and the busy gateways pay for that with a long
// interval. A linger brings the same messages at about half the wait. But a quiet gateway hears of
// it only in its last answer, so it must be in force before a burst begins.
//
// A controller that waited for queues would have to let a burst overflow now and then, to learn
// that its linger is still needed, and those bursts would be the p99. So the linger follows from
// the loops' load instead: their messages, times the measured cost of one. Each short window says
// what linger would have left the loops some room, and a high percentile of the last second's
// windows is in force. The pacer's interval works from there up, and deals with surprises.
// journal/linger-from-load.md has the rivals and the figures.

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// The busiest windows should leave the loops room to work off spareWork within one linger, but
	// no more than maxRoom of their capacity. That is about the queue at the start of a burst,
	// which finds most gateways with no batch open.
	spareWork = 750 * time.Microsecond
	maxRoom   = 0.12
	// A window is a few rounds, so that a burst of 50 ms fills two. The last second's are kept.
	lingerWindow  = 16 * minRound
	lingerWindows = 64
	// So many windows may have needed more than is in force. A loop that has stalled runs at full
	// speed until it has caught up, which must not pass for load.
	ignoredWindows = 4
)

// lingerTracker finds the linger. Its zero value is that of a frontend with room.
type lingerTracker struct {
	// open sums up the rounds of the present window, each weighted by its length in seconds.
	open struct{ seconds, load, spacing float64 }
	// needs has the linger that each window called for, at its number modulo lingerWindows.
	needs [lingerWindows]time.Duration
	// elapsed is the length of all rounds so far, and ended the number of windows in that.
	elapsed time.Duration
	ended   int
	linger  time.Duration
}

// round is what a lingerTracker hears of one round of the pacer.
type round struct {
	// interval was in force for that length of time.
	length, interval time.Duration
	// load is the round's rate of messages, as a share of the loops' capacity.
	load float64
}

// step returns the linger after a round.
func (t *lingerTracker) step(r round) time.Duration {
	t.open.seconds += r.length.Seconds()
	t.open.load += r.length.Seconds() * r.load
	// A pause beyond the linger saves about as many messages as a linger of half its length.
	t.open.spacing += r.length.Seconds() * float64(t.linger+r.interval) / 2
	t.elapsed += r.length
	ended := int(t.elapsed / lingerWindow)
	if ended == t.ended {
		return t.linger
	}
	need := neededLinger(t.open.load/t.open.seconds, time.Duration(t.open.spacing/t.open.seconds))
	t.open = lingerTracker{}.open
	// A round that spans several windows may be that of a stall, so it calls for a rise only once.
	for window := max(t.ended+1, ended-lingerWindows); window < ended; window++ {
		t.needs[window%lingerWindows] = min(need, t.linger)
	}
	t.needs[ended%lingerWindows] = need
	t.ended = ended
	sorted := t.needs
	slices.Sort(sorted[:])
	t.linger = sorted[lingerWindows-1-ignoredWindows]
	return t.linger
}

// neededLinger is the linger that would have left just enough room, where another brought a load.
//
// Under a linger T, a gateway with the rate r sends r/(1+rT) messages a second. So a fleet's
// messages fall as a power of T: the first if all are busy, and about a half under Zipf's law. This
// assumes two thirds. An error costs only another step, since the next windows start from there.
func neededLinger(load float64, linger time.Duration) time.Duration {
	// A load that is far over the capacity shows only that the estimate of that is too low.
	const maxLoad = 1.1
	room := min(float64(spareWork)/float64(linger+minRound), maxRoom)
	factor := math.Pow(min(load, maxLoad)/(1-room), 1.5)
	need := time.Duration(factor*float64(linger+minRound)) - minRound
	if need < minRound/2 {
		return 0 // It would save few messages, and cost each gateway a timer for every batch.
	}
	return min(need, fastlane.MaxInterval)
}

// setCapacity takes how many loops serve gateways, and the time that one needs for a message. That
// is zero until it has been measured.
func (p *pacer) setCapacity(loops int, perMessage time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.secondsPerMessage = perMessage.Seconds() / float64(loops)
}

// stepLinger ends a round, and returns the next linger. full is as for control.
// The caller holds mu.
func (p *pacer) stepLinger(length time.Duration, full float64) time.Duration {
	r := round{length: length, interval: p.current()}
	// A gateway that cannot linger gets a longer interval instead. That would raise the median of a
	// fleet of its kind.
	if !p.reports.mostlyLinger() {
		return p.tracker.step(r)
	}
	r.load = float64(p.reports.count()) * p.secondsPerMessage / length.Seconds()
	// The bottleneck may be a network card, or a host that withholds cores. So a frontend that
	// needs a pause is full, unless that pause is only coming down again after a stall.
	const leastFull = 0.7
	needsPause := r.interval-p.tracker.linger > (p.tracker.linger+minRound)/10
	if needsPause && full > leastFull {
		r.load = max(r.load, 1)
	}
	return p.tracker.step(r)
}

// noteLingering counts a message that note has been given, if its sender can linger.
func (r *reports) noteLingering(from *tenant, canLinger bool) {
	if canLinger {
		r[from.bucket].lingering++
	}
}

func (r *reports) mostlyLinger() bool {
	var lingering int64
	for _, bucket := range r {
		lingering += bucket.lingering
	}
	return lingering > r.count()/2
}

func (p *pacer) lingerFor(t *tenant) time.Duration {
	return min(time.Duration(p.linger.Load()), p.intervalFor(t))
}

// leastGap is how long a session must leave between batches that ask for count timestamps.
func (p *pacer) leastGap(s *session, count uint32) time.Duration {
	interval := p.intervalFor(s.tenant)
	if count >= batch.Plenty && s.WantsLingering {
		return max(interval-p.lingerFor(s.tenant), 0)
	}
	return interval
}
