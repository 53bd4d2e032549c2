package load

import (
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const tickLength = 100 * time.Millisecond

// tick is what some gateways saw in 100 ms. An answer belongs to the tick in which it came.
type tick struct {
	At       time.Time // When the tick began.
	Draining bool      // No more requests fall due; late answers are awaited.

	// Waits run from when a request was due to its answer, and Lags to when it was handed to its client.
	Waits, Lags *hdrhistogram.Snapshot
	Worst       time.Duration // The longest of Waits, unrounded.
	Overdue     int64         // Requests that waited through the whole tick.
	// Timestamps holds every answer, in strings of varints that each give the step from the one before.
	Timestamps [][]byte

	Counts
}

// Counts are what can simply be added up.
type Counts struct {
	Answered int64 `json:"answered"`
	// Errors counts failed attempts. The request is tried again, and its wait goes on.
	Errors int64 `json:"errors"`
	// Unanswered counts requests still waiting when the run gave up. Their waits until then are counted.
	Unanswered int64 `json:"unanswered"`
	Violations int64 `json:"violations"`
	// Passed counts the timestamps that gateways on other machines passed to ours.
	Passed int64 `json:"passed_between_machines"`

	FirstError     string `json:"first_error,omitempty"`
	FirstViolation string `json:"first_violation,omitempty"`
}

func (c *Counts) add(more Counts) {
	c.Answered += more.Answered
	c.Errors += more.Errors
	c.Unanswered += more.Unanswered
	c.Violations += more.Violations
	c.Passed += more.Passed
	if c.FirstError == "" {
		c.FirstError = more.FirstError
	}
	if c.FirstViolation == "" {
		c.FirstViolation = more.FirstViolation
	}
}

func (c *Counts) violate(format string, args ...any) {
	if c.Violations++; c.FirstViolation == "" {
		c.FirstViolation = fmt.Sprintf(format, args...)
	}
}

// Histograms count microseconds, to within 1%.
const longestRecorded = time.Hour

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, longestRecorded.Microseconds(), 2)
}

func record(h *hdrhistogram.Histogram, d time.Duration) {
	h.RecordValue(min(max(d, 0), longestRecorded).Microseconds())
}

func percentileMs(h *hdrhistogram.Histogram, percent float64) float64 {
	return float64(h.ValueAtPercentile(percent)) / 1000
}

func ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// tally is a tick in the making.
type tally struct {
	Counts
	waits, lags *hdrhistogram.Histogram
	worst       time.Duration
	steps       []byte
	last        uint64 // What steps add up to.
}

func newTally() *tally { return &tally{waits: newHistogram(), lags: newHistogram()} }

func (t *tally) waited(d time.Duration) {
	record(t.waits, d)
	t.worst = max(t.worst, d)
}

func (t *tally) saw(ts uint64) {
	t.steps, t.last = binary.AppendVarint(t.steps, int64(ts-t.last)), ts
}

// cut returns the tick and starts the next.
func (t *tally) cut(at time.Time, draining bool) *tick {
	done := &tick{
		At: at, Draining: draining, Counts: t.Counts,
		Waits: t.waits.Export(), Lags: t.lags.Export(), Worst: t.worst, Timestamps: [][]byte{t.steps},
	}
	t.waits.Reset()
	t.lags.Reset()
	*t = tally{waits: t.waits, lags: t.lags, steps: make([]byte, 0, len(t.steps)*5/4)}
	return done
}

func (t *tick) timestamps() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, steps := range t.Timestamps {
			var ts uint64
			for {
				step, n := binary.Varint(steps)
				if n <= 0 {
					break
				}
				steps, ts = steps[n:], ts+uint64(step)
				if !yield(ts) {
					return
				}
			}
		}
	}
}
