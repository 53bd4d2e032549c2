package door

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/meridian/internal/fastlane"
)

// counters are moved once for a batch, not for each request.
type counters struct {
	answers, timestamps, refused, queued atomic.Uint64
	// worstWait is cleared at each announcement.
	worstWait atomic.Int64
}

func (c *counters) record(answers, timestamps uint64, waited time.Duration) {
	c.answers.Add(answers)
	c.timestamps.Add(timestamps)
	if int64(waited) > c.worstWait.Load() {
		c.worstWait.Store(int64(waited))
	}
}

// Stats are totals since the door opened, but for Sessions.
type Stats struct {
	Answers, Timestamps uint64
	// Refused requests were malformed, replayed, greedy, beyond the queue, or held for too long.
	Refused uint64
	// Queued requests were read behind a full burst of others.
	Queued   uint64
	Sessions int64
}

// Stats adds up the loops' counters.
func (d *Door) Stats() Stats {
	s := Stats{Sessions: d.sessions.count.Load()}
	for _, l := range d.loops {
		s.Answers += l.counters.answers.Load()
		s.Timestamps += l.counters.timestamps.Load()
		s.Refused += l.counters.refused.Load()
		s.Queued += l.counters.queued.Load()
	}
	return s
}

// Waits is the histogram of how long the oldest request of each batch was held.
func (d *Door) Waits() prometheus.Histogram { return d.waits }

func newWaits() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "meridian_door_wait_seconds",
		Help:    "How long the oldest request of each batch waited in this door.",
		Buckets: prometheus.ExponentialBuckets(50e-6, 2, 16),
	})
}

// meter turns totals into rates.
type meter struct {
	last Stats
	at   time.Duration
}

func (m *meter) read(d *Door, now time.Duration) fastlane.Door {
	stats, seconds := d.Stats(), max(now-m.at, announceEvery/2).Seconds()
	answers := stats.Answers - m.last.Answers
	self := fastlane.Door{
		Addr: d.config.Addr, Loops: uint8(loopCount), Behind: uint8(min(100*(stats.Queued-m.last.Queued)/(answers+1), 100)),
		Messages:   uint32(float64(answers) / seconds),
		Timestamps: uint32(float64(stats.Timestamps-m.last.Timestamps) / seconds),
	}
	for _, l := range d.loops {
		self.WorstWaitMicros = max(self.WorstWaitMicros, uint32(l.counters.worstWait.Swap(0)/1000))
	}
	m.last, m.at = stats, now
	return self
}
