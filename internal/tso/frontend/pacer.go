package frontend

// This file keeps the queue in the gateways. A saturated frontend has one batch from every
// gateway in its socket, so a new caller waits for two rounds of them all: one for its gateway's
// open batch, and one for its own. If gateways instead ask only once in each round, the same
// batches form inside them, nothing queues, and the wait is one round.
//
// So each answer carries an interval, and an integral controller finds the least interval that
// leaves next to no queue. It has two signals: how long datagrams waited in the socket, and the
// delays that gateways report, which show the queues in network cards and tunnels. The interval
// only ever costs time, so no wrong signal can cause a wrong answer. journal/pacing.md has the
// measurements behind the numbers.

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// The target for the queueing delay is (minRound + the interval) / targetPart. With three
	// members on 4 cores, the p99 was 14 ms with a twelfth, and 11 ms with this.
	targetPart = 24
	// Each round adds the delay beyond the target, divided by gainPart. A new interval shows in the
	// reports two rounds later, so a higher gain overshoots (pacer_test.go simulates this).
	gainPart = 5
	// After calmRounds rounds with under half the target, the load has fallen, and each further
	// round takes off the interval divided by calmPart.
	calmRounds = 4
	calmPart   = 8
	// A round is one step of the controller. It lasts for the interval, and at least for minRound.
	minRound = time.Millisecond
	// A frontend with under minPacedPerS messages a second is not what keeps gateways waiting: the
	// slowest that we have measured answers over twice as many.
	minPacedPerS = 5_000

	// Identities are dealt out over this many buckets, whose reports are summed separately. One
	// identity can then be told from the rest, in fixed memory.
	buckets = 16
	// shareMemory is the time constant of the EWMA of a bucket's share of the messages. One round
	// is too short, since a network delivers each machine's datagrams in clumps.
	shareMemory = 50 * time.Millisecond
	// peakMemory is the time constant with which the highest rate of messages is forgotten.
	peakMemory = 5 * time.Second
)

// reports sums up the delays that gateways reported, by the bucket of their identity.
type reports [buckets]bucketReports

type bucketReports struct {
	// count is of all messages, and known of those that reported a delay.
	count, known int64
	// lingering counts those whose senders can linger.
	lingering int64
	// The sums are in nanoseconds: of the delays in the socket, of those that were reported, and of
	// the squares of those.
	inSocket, reported, squares float64
}

func (r *reports) count() (messages int64) {
	for _, bucket := range r {
		messages += bucket.count
	}
	return messages
}

// pacer decides a frontend's interval. It is safe for concurrent use.
type pacer struct {
	// interval and linger apply to the buckets whose bits are not set in exempt. The interval is
	// never less than the linger.
	interval atomic.Int64
	linger   atomic.Int64
	exempt   atomic.Uint32
	// The loops read those for every message, so what is written often gets another cache line.
	_ [64]byte

	mu        sync.Mutex
	reports   reports
	roundAt   time.Duration
	lastDelay time.Duration
	calm      int
	surge     surge
	tracker   lingerTracker
	// secondsPerMessage is the inverse of the loops' capacity.
	secondsPerMessage float64
	// shares holds moving sums (EWMA) of each bucket's messages.
	shares [buckets]float64
	// perS is the rate of messages, and peakPerS the highest of late.
	perS, peakPerS float64
	// intervalSum adds up the intervals of the rounds since meanSinceAsked was last called.
	intervalSum time.Duration
	rounds      int
}

func (p *pacer) current() time.Duration { return time.Duration(p.interval.Load()) }

func (p *pacer) intervalFor(t *tenant) time.Duration {
	if p.exempt.Load()&(1<<t.bucket) != 0 {
		return 0
	}
	return p.current()
}

// note counts one report in a loop's own sums. Each delay is clipped to twice the interval plus
// 8 ms, so that one gateway's stall cannot pass for a queue.
func (p *pacer) note(own *reports, from *tenant, reported, inSocket time.Duration) {
	limit := 2*p.current() + 8*minRound
	bucket := &own[from.bucket]
	bucket.count++
	bucket.inSocket += float64(min(inSocket, limit))
	if reported != fastlane.NoDelay {
		clipped := float64(min(reported, limit))
		bucket.known++
		bucket.reported += clipped
		bucket.squares += clipped * clipped
	}
}

// collect empties a loop's sums, and ends the round if it is due.
func (p *pacer) collect(now time.Duration, own *reports) {
	if !p.mu.TryLock() {
		return // A loop must not wait for a lock. Its sums keep until the next call.
	}
	defer p.mu.Unlock()
	for bucket, r := range own {
		p.reports[bucket].count += r.count
		p.reports[bucket].known += r.known
		p.reports[bucket].lingering += r.lingering
		p.reports[bucket].inSocket += r.inSocket
		p.reports[bucket].reported += r.reported
		p.reports[bucket].squares += r.squares
	}
	p.followSurge(now, own)
	*own = reports{}
	length := now - p.roundAt
	if length < max(p.current(), minRound) {
		return
	}
	p.updateShares(length)
	delay := p.commonDelay(p.nearCapacity())
	if p.perS < minPacedPerS {
		delay = 0
	}
	full := float64(p.reports.count()) / length.Seconds() / max(p.peakPerS, 1)
	interval := p.control(delay, full)
	linger := p.stepLinger(length, full)
	// When the linger falls, the interval keeps only its excess over that.
	interval -= max(time.Duration(p.linger.Swap(int64(linger)))-linger, 0)
	p.interval.Store(int64(max(interval, linger)))
	p.intervalSum += p.current()
	p.rounds++
	p.reports = reports{}
	p.roundAt = now
}

// meanSinceAsked returns the mean interval since the last call, and the linger. Rounds are driven
// by traffic, so if there was none, both are forgotten here.
func (p *pacer) meanSinceAsked() (interval, linger time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.rounds == 0 {
		p.forget()
		return 0, 0
	}
	mean := p.intervalSum / time.Duration(p.rounds)
	p.intervalSum = 0
	p.rounds = 0
	return mean, min(time.Duration(p.linger.Load()), mean)
}

// forget makes the controllers start again from zero.
func (p *pacer) forget() {
	p.interval.Store(0)
	p.linger.Store(0)
	p.lastDelay = 0
	p.tracker = lingerTracker{}
}

// updateShares adds a round to each bucket's share of the messages. A bucket that has two thirds is
// the only one paced, until it has under half. So an identity that floods a frontend, or lies about
// its delays, pays for that alone.
func (p *pacer) updateShares(length time.Duration) {
	kept := float64(shareMemory) / float64(shareMemory+length)
	var sum float64
	for bucket := range buckets {
		p.shares[bucket] = p.shares[bucket]*kept + float64(p.reports[bucket].count)
		sum += p.shares[bucket]
	}
	p.perS = sum / (shareMemory + length).Seconds()
	p.peakPerS = max(p.perS, p.peakPerS*float64(peakMemory)/float64(peakMemory+length))
	if exempt := p.exempt.Load(); exempt != 0 {
		if p.shares[bits.TrailingZeros32(^exempt)] >= sum/2 {
			return
		}
		// One bucket has set the interval alone, so the others must not inherit it.
		p.forget()
		p.exempt.Store(0)
	}
	if largest := slices.Max(p.shares[:]); largest > sum*2/3 {
		p.exempt.Store(^uint32(1 << slices.Index(p.shares[:], largest)))
	}
}

// nearCapacity says whether a delay in the network can be of the gateways' own making. Such a queue
// is gone once they send half of what has lately got through (BBR reasons likewise). A delay
// that is still there has another cause, such as a longer route, and pacing would only add to it.
func (p *pacer) nearCapacity() bool { return p.perS >= p.peakPerS/2 }

// commonDelay is the delay that buckets with two thirds of the messages have reached in this round:
// a weighted quantile. Identities that send less than that cannot raise it by lying.
func (p *pacer) commonDelay(believeReports bool) time.Duration {
	type vote struct {
		delay time.Duration
		share float64
	}
	votes := make([]vote, 0, buckets)
	var sum, below float64
	for bucket, r := range p.reports {
		if r.known == 0 && r.inSocket == 0 {
			continue
		}
		delay := r.socketDelay()
		if believeReports {
			delay = max(delay, r.networkDelay())
		}
		votes = append(votes, vote{delay, p.shares[bucket]})
		sum += p.shares[bucket]
	}
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(a.delay, b.delay) })
	for _, v := range votes {
		below += v.share
		if below >= sum/3 {
			return v.delay
		}
	}
	return 0
}

func (s bucketReports) socketDelay() time.Duration {
	return time.Duration(s.inSocket / float64(s.count))
}

// networkDelay is the standing part of what was reported. A queue delays everyone alike, whereas
// jitter varies by about as much as its mean, and asking less often would not mend it. So one
// standard deviation is left out, and what remains counts for half.
func (s bucketReports) networkDelay() time.Duration {
	known := float64(max(s.known, 1))
	mean := s.reported / known
	deviation := math.Sqrt(max(s.squares/known-mean*mean, 0))
	return time.Duration((mean - deviation) / 2)
}

// control takes one round's delay, and its rate of messages as a share of the highest of late. It
// returns the next interval.
//
// Gateways count the interval from when their batch left the queue, so a round of them all is the
// interval plus the delay, and whatever is added to the one comes off the other.
func (p *pacer) control(delay time.Duration, full float64) time.Duration {
	interval := p.current()
	target := (minRound + interval) / targetPart
	// Only a queue that stands for two rounds counts, as in CoDel. A pause makes a shorter one.
	standing := min(delay, p.lastDelay)
	p.lastDelay = delay
	interval += (standing - target) / gainPart

	p.calm++
	if delay > target/2 {
		p.calm = 0
	}
	// Half the interval brings at most twice the messages, so an overshoot can be undone at once.
	if p.calm > 1 && interval > leastPause && full < 0.5 {
		interval /= 2
	} else if p.calm > calmRounds {
		interval -= interval / calmPart
	}
	return min(max(interval, 0), fastlane.MaxInterval)
}
