package load

import (
	"encoding/binary"
	"errors"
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

	// Waits run from when a request was due to its answer, and Lags to when it was handed to its
	// client.
	Waits, Lags durations
	// QuietWaits are those of Waits at the quieter half of the gateways. RouteWaits run from when a
	// lookup was due to its answer. ReadLags are samples of how long an answer that had arrived
	// would have waited for its worker to read it.
	QuietWaits, RouteWaits, ReadLags durations
	// OwnLags are those of the traced requests. Polled clients have them in place of ReadLags.
	OwnLags durations
	// Starts run from when the fleet began to connect, until a gateway had. After a restart they
	// run until it had a route too.
	Starts durations
	Traces []Trace // Only with Plan.KeepsTraces.
	Time   WorkerTime
	// Starting counts the gateways that have been restarted, and have yet to be served.
	Starting int64
	Worst    time.Duration // The longest of Waits, unrounded.
	Overdue  int64         // Requests that waited through the whole tick.
	// Timestamps holds every answer, delta-encoded: each slice is a sequence of varints, and each
	// varint is the difference from the timestamp before it.
	Timestamps [][]byte
	last       uint64 // The timestamp that was last appended to Timestamps.
	Sent       Sent

	Counts
}

// WorkerTime is how the workers that have an event loop spent their time.
type WorkerTime struct {
	// Loop is for requests and datagrams, and Goroutines for connections and lookups.
	Loop, Goroutines, Idle time.Duration
}

func (t *WorkerTime) add(more WorkerTime) {
	t.Loop += more.Loop
	t.Goroutines += more.Goroutines
	t.Idle += more.Idle
}

// Counts are what can simply be added up.
type Counts struct {
	Answered int64 `json:"answered"`
	// Errors counts failed attempts. The request is tried again, and its wait goes on.
	Errors int64 `json:"errors"`
	// Unanswered counts requests still waiting when the run gave up. Their waits until then are
	// counted.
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

func (c *Counts) fail(err error) {
	c.Errors++
	if c.FirstError == "" {
		c.FirstError = err.Error()
	}
}

func (c *Counts) violate(format string, args ...any) {
	c.Violations++
	if c.FirstViolation == "" {
		c.FirstViolation = fmt.Sprintf(format, args...)
	}
}

// durations is a collection of durations in microseconds. A worker only appends them to List, as
// varints, because copying a histogram at each tick delayed its gateways. The merge then counts
// them into a histogram that is accurate to 1%, which is kept in Counted.
type durations struct {
	List    []byte
	Counted *hdrhistogram.Snapshot
}

const longestRecorded = time.Hour

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, longestRecorded.Microseconds(), 2)
}

func (d *durations) add(one time.Duration) {
	d.List = binary.AppendVarint(d.List, min(max(one, 0), longestRecorded).Microseconds())
}

func (d *durations) countInto(h *hdrhistogram.Histogram) error {
	for micros := range varints(d.List) {
		h.RecordValue(micros)
	}
	if c := d.Counted; c != nil {
		if c.HighestTrackableValue != h.HighestTrackableValue() ||
			c.SignificantFigures != h.SignificantFigures() || c.Validate() != nil {
			return errors.New("a histogram is damaged, or was saved by another version")
		}
		h.Merge(hdrhistogram.Import(c))
	}
	return nil
}

func percentileMs(h *hdrhistogram.Histogram, percent float64) float64 {
	return float64(h.ValueAtPercentile(percent)) / 1000
}

func ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// reset empties a worker's tick, but keeps its memory for reuse. In a virtual machine, the first
// touch of a new page can take longer than a request does.
func (t *tick) reset() *tick {
	steps := append(t.Timestamps, nil)[:1]
	steps[0] = steps[0][:0]
	*t = tick{
		Waits:      durations{List: t.Waits.List[:0]},
		Lags:       durations{List: t.Lags.List[:0]},
		QuietWaits: durations{List: t.QuietWaits.List[:0]},
		RouteWaits: durations{List: t.RouteWaits.List[:0]},
		ReadLags:   durations{List: t.ReadLags.List[:0]},
		OwnLags:    durations{List: t.OwnLags.List[:0]},
		Starts:     durations{List: t.Starts.List[:0]},
		Traces:     t.Traces[:0],
		Timestamps: steps,
	}
	return t
}

// series names one of a tick's collections of durations.
type series int

const (
	waits series = iota
	lags
	quietWaits
	routeWaits
	readLags
	ownLags
	starts
	seriesCount
)

func (t *tick) series() [seriesCount]*durations {
	return [...]*durations{
		&t.Waits, &t.Lags, &t.QuietWaits, &t.RouteWaits, &t.ReadLags, &t.OwnLags, &t.Starts,
	}
}

func (t *tick) waited(d time.Duration) {
	t.Waits.add(d)
	t.Worst = max(t.Worst, d)
}

func (t *tick) saw(ts uint64) {
	t.Timestamps[0] = binary.AppendVarint(t.Timestamps[0], int64(ts-t.last))
	t.last = ts
}

func (t *tick) timestamps(yield func(uint64) bool) {
	for _, steps := range t.Timestamps {
		var ts uint64
		for step := range varints(steps) {
			ts += uint64(step)
			if !yield(ts) {
				return
			}
		}
	}
}

func varints(b []byte) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for rest := b; ; {
			value, n := binary.Varint(rest)
			if n <= 0 || !yield(value) {
				return
			}
			rest = rest[n:]
		}
	}
}
