package frontend

// This file finds how long gateways' batches should linger after their first request.
//
// The pacer's interval is a pause after each batch. A quiet gateway has nearly always finished its
// pause, so each of its requests is still a message, and the busy gateways pay for that with a long
// interval. A linger brings the same messages at about half the wait. But a quiet gateway hears of
// it only in its last answer, so it must be in force before a burst begins.
//
// So there are two controllers. The quick one sets the interval, from the linger up, and deals with
// surprises. The slow one here raises the linger while the interval has to exceed it, and otherwise
// lets it sink. It needs no estimate of the frontend's capacity, and a linger that is too short
// costs no more than the interval alone would. journal/lingering.md has the rivals and the figures.

import (
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
)

// These are all shares of the linger plus minRound, so that no machine's speed is in them. They
// hold the linger just above the knee, where about one burst in three needs the interval.
const (
	// An interval that exceeds the linger by less than toleratedExcess is taken for noise.
	toleratedExcess = 0.02
	// The linger rises by risePerS times the excess beyond that, of which at most maxExcess counts.
	// A stall can make the interval very long, and must not leave such a linger behind.
	risePerS  = 20
	maxExcess = 0.4
	// Nor does an interval count that is only coming down again, with the frontend under leastFull.
	leastFull = 0.7
	// It sinks by sinkPerS, which is 2% between bursts that are 200 ms apart. After calmS seconds
	// with no rise that has doubled, and it goes on growing with the fourth power of the time.
	sinkPerS = 0.08
	calmS    = 0.5
)

// lingerTracker is the slow controller. Its zero value is that of a frontend with room.
type lingerTracker struct {
	level time.Duration
	// calmFor is how long the interval has not been needed.
	calmFor time.Duration
}

// round is what the slow controller hears of one round of the quick one.
type round struct {
	// interval is what the round has called for.
	length, interval time.Duration
	// full is its rate of messages, as a share of the highest of the last seconds.
	full float64
	// isObeyed says that most of the messages came from gateways that can linger. The others get
	// the linger as a longer interval, which would raise the median of a fleet of their kind.
	isObeyed bool
}

// step returns the linger after a round.
func (t *lingerTracker) step(r round) time.Duration {
	scale := float64(t.level + minRound)
	excess := min(float64(r.interval-t.level)/scale-toleratedExcess, maxExcess)
	t.calmFor += r.length
	if r.isObeyed && excess > 0 {
		t.calmFor = 0
	}
	var rise float64
	if t.calmFor == 0 && r.full > leastFull {
		// A long round may be that of a stall, so most of it does not count.
		rise = risePerS * excess * min(r.length, 2*(t.level+minRound)+r.interval/8).Seconds()
	}
	calm := t.calmFor.Seconds() / calmS
	sink := sinkPerS * (1 + calm*calm*calm*calm) * r.length.Seconds()
	t.level += time.Duration(scale * max(rise-sink, -1))
	t.level = min(max(t.level, 0), fastlane.MaxInterval)
	if t.level < minRound/2 {
		return 0 // It would save few messages, and cost each gateway a timer for every batch.
	}
	return t.level
}

// unseenDelay takes the length of a loop's pass. A request waits about that long for itself and
// its grant to be read, even while no queue stands in the socket. Passes grow as a loop nears its
// capacity, so counting them leaves it some room. That is only worth a linger, and not a pause.
//
// The queue that the pacer aims for grows with the linger. Up to a point the weight of a pass does
// too, so that the same room is left: a pass is then about a quarter as long as a full one.
func (p *pacer) unseenDelay(pass time.Duration) time.Duration {
	const maxWeight = 4
	linger := time.Duration(p.linger.Load())
	if linger == 0 {
		return 0
	}
	weight := min(max(float64(minRound+linger)/float64(2*minRound), 1), maxWeight)
	return time.Duration(weight * float64(min(pass, minRound/2)))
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
