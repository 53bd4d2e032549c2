package frontend

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// counters are a loop's totals. They are updated once for a batch, not for each request.
type counters struct {
	answers, timestamps, refused, throughXDP atomic.Uint64
	// fromInbox counts the events that the loop has taken since the last announcement.
	fromInbox atomic.Int64
	// polled says that the loop has polled since the last announcement.
	polled atomic.Bool
	// worstWait is the longest that a request has waited since the last announcement, in
	// nanoseconds.
	worstWait atomic.Int64
}

func (c *counters) record(answers, timestamps uint64, waited time.Duration) {
	c.answers.Add(answers)
	c.timestamps.Add(timestamps)
	if int64(waited) > c.worstWait.Load() {
		c.worstWait.Store(int64(waited))
	}
}

// Stats are totals since the frontend opened, except for the sessions and the interval.
type Stats struct {
	Answers, Timestamps uint64
	// Refused requests were malformed, replayed, over a rate limit, beyond the queue's capacity, or
	// held for too long.
	Refused uint64
	// Ticketed is those of the Sessions that have no connection.
	Sessions, Ticketed int64
	// ThroughXDP is the requests that were read through AF_XDP.
	ThroughXDP uint64
	// Interval is how long gateways are now told to pause between batches.
	Interval time.Duration
}

// Stats adds up the loops' counters.
func (fe *Frontend) Stats() Stats {
	s := Stats{Sessions: fe.sessions.count.Load(), Interval: fe.pacer.current()}
	s.Ticketed = fe.sessions.ticketed.Load()
	for _, l := range fe.loops {
		s.Answers += l.counters.answers.Load()
		s.Timestamps += l.counters.timestamps.Load()
		s.Refused += l.counters.refused.Load()
		s.ThroughXDP += l.counters.throughXDP.Load()
	}
	return s
}

// UsualRoundTrip is how long a quorum check must take here, by distance alone.
func (fe *Frontend) UsualRoundTrip() time.Duration {
	fe.reporter.sending.Lock()
	defer fe.reporter.sending.Unlock()
	return quorum.UsualToMajority(fe.reporter.last.Links, fe.config.Member != nil)
}

// Waits is the histogram of how long the oldest request of each batch was held.
func (fe *Frontend) Waits() prometheus.Histogram { return fe.waits }

func newWaits() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "meridian_frontend_wait_seconds",
		Help:    "How long the oldest request of each batch waited in this frontend.",
		Buckets: prometheus.ExponentialBuckets(50e-6, 2, 16),
	})
}

// A frontend counts as overloaded once its interval has been at least overloadedInterval for most
// of overloadedAfter. Pacing is then the larger part of a gateway's wait on any local network.
// A linger counts for half, since it makes the longest waits half as long as such an interval does.
const (
	overloadedInterval = 5 * time.Millisecond
	overloadedAfter    = 3 * time.Second
)

// meter turns the totals into the rates that the frontend announces.
type meter struct {
	// pacedFor rises while the interval is long, and falls while it is not. overloaded is set when
	// it reaches overloadedAfter, and cleared when it is back at zero.
	pacedFor   time.Duration
	overloaded bool

	last Stats
	at   time.Duration
}

func (m *meter) read(fe *Frontend, now time.Duration) fastlane.Frontend {
	stats := fe.Stats()
	seconds := max(now-m.at, announceEvery/2).Seconds()
	answers := stats.Answers - m.last.Answers
	interval, linger := fe.pacer.meanSinceAsked()
	self := fastlane.Frontend{
		Addr: fe.config.Addr, Zone: fe.config.Zone, Loops: uint8(loopCount),
		IntervalUnits: uint8(min(interval/fastlane.IntervalUnit, 255)),
		Messages:      uint32(float64(answers) / seconds),
		Timestamps:    uint32(float64(stats.Timestamps-m.last.Timestamps) / seconds),
	}
	for _, l := range fe.loops {
		self.WorstWaitMicros = max(self.WorstWaitMicros, uint32(l.counters.worstWait.Swap(0)/1000))
	}
	m.notePacing(interval, linger)
	if m.overloaded {
		self.Flags |= fastlane.IsOverloaded
	}
	m.last = stats
	m.at = now
	return self
}

func (m *meter) notePacing(interval, linger time.Duration) {
	if interval-linger/2 >= overloadedInterval {
		m.pacedFor = min(m.pacedFor+announceEvery, overloadedAfter)
	} else {
		m.pacedFor = max(m.pacedFor-announceEvery, 0)
	}
	m.overloaded = m.pacedFor == overloadedAfter || (m.overloaded && m.pacedFor > 0)
}
