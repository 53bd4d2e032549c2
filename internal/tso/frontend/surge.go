package frontend

// The pacer's controller takes one step in each round, and needs about ten steps to find a new
// interval. A round of thousands of gateways lasts several milliseconds, so a short burst is over
// before that, and has been served at two rounds a request. The controller must be that slow for
// gateways' reports, which are two rounds old. But the delay in the frontend's own socket is known
// at once. So while that delay is a large part of a round, and grows, the interval rises every
// millisecond. journal/target-load.md has the gains that were simulated.

import (
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// The interval starts to rise when the delay is surgeShare of a round. It rises by surgeGain
	// times the excess share in each minRound, but no faster than time passes.
	surgeShare = 0.2
	surgeGain  = 4
)

// surge sums the delays in the socket, in nanoseconds, over count messages since a moment.
type surge struct {
	since    time.Duration
	count    int64
	inSocket float64
	// last is the mean delay before that, and longest the highest since one was under surgeShare.
	last, longest float64
	// isFromPause says that the present queue was left by a pause of the frontend.
	isFromPause bool
}

// followSurge takes a loop's sums. The caller holds mu.
func (p *pacer) followSurge(now time.Duration, own *reports) {
	for _, r := range own {
		p.surge.count += r.count
		p.surge.inSocket += r.inSocket
	}
	if now-p.surge.since < minRound {
		return
	}
	delay := p.surge.inSocket / float64(max(p.surge.count, 1))
	before := p.surge
	p.surge = surge{since: now, last: delay}
	share := delay / (float64(minRound+p.current()) + delay)
	if share <= surgeShare || p.perS < minPacedPerS {
		return
	}
	p.surge.longest = max(before.longest, delay)
	// No load can make the delay grow faster than time passes.
	p.surge.isFromPause = before.isFromPause || delay-before.last > float64(2*minRound)
	if delay <= before.longest || p.surge.isFromPause {
		return
	}
	rise := time.Duration(min(surgeGain*(share-surgeShare), 1) * float64(minRound))
	p.interval.Store(int64(min(p.current()+rise, fastlane.MaxInterval)))
}
