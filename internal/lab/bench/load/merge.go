package load

import (
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Result sums up a run. Waits are timed from when each request was due, retries included.
type Result struct {
	AchievedPerS   float64 `json:"achieved_per_s"`
	P50Ms          float64 `json:"p50_ms"`
	P99Ms          float64 `json:"p99_ms"`
	P999Ms         float64 `json:"p999_ms"`
	LongestStallMs float64 `json:"longest_stall_ms"`
	Counts
	// LagP99Ms and LagMaxMs measure the load generator's own part of the waits: how long after they
	// were due it handed requests to their clients.
	LagP99Ms float64  `json:"lag_p99_ms"`
	LagMaxMs float64  `json:"lag_max_ms"`
	Seconds  float64  `json:"seconds"`
	Phases   []Phase  `json:"phases,omitempty"`
	Timeline []Moment `json:"timeline,omitempty"`
}

// Moment sums up the answers that arrived in 100 ms. An outage shows as moments with no answers,
// followed by one with long waits.
type Moment struct {
	UnixMs     int64   `json:"unix_ms"` // When it began.
	Count      int64   `json:"count"`
	P99Ms      float64 `json:"p99_ms"`
	WorstMs    float64 `json:"worst_ms"`
	Overdue    int64   `json:"overdue,omitempty"` // Requests that waited through all of it.
	Errors     int64   `json:"errors,omitempty"`
	Violations int64   `json:"violations,omitempty"`
	// Starting counts the gateways that have been restarted, and have yet to be served.
	Starting int64 `json:"starting,omitempty"`
	Sent

	counts *[seriesCount]waitCounts // Only for Plan.Watch.
	time   WorkerTime
	traces []Trace
}

// MomentLength is the time that a Moment covers.
const MomentLength = tickLength

// stream gives consecutive ticks, then io.EOF.
type stream interface{ next() (*tick, error) }

// seenTicks is the number of ticks for which a timestamp is remembered at least. That takes about
// 30 MB at 1.5 million timestamps a second.
const seenTicks = int(time.Minute / tickLength)

// merge adds up streams of ticks that began at the same time. It handles one tick at a time, so
// that it never holds a whole stream in memory.
type merge struct {
	watch  func(Moment)
	save   *tickFile
	passed *atomic.Int64

	result       Result
	keepTimeline bool
	waits, lags  *hdrhistogram.Histogram
	seen         seenSet
	phases       phases
	// ticksInTime and answeredInTime leave out the ticks after the last request fell due. Answers
	// in those are timed, but do not add to the rate achieved.
	ticks, ticksInTime int
	answeredInTime     int64
}

func newMerge(keepTimeline bool) *merge {
	return &merge{
		keepTimeline: keepTimeline,
		waits:        newHistogram(),
		lags:         newHistogram(),
		passed:       new(atomic.Int64),
	}
}

func (m *merge) all(streams []stream) (*Result, error) {
	for {
		var ticks []*tick
		var open []stream
		for _, s := range streams {
			if t, err := s.next(); err == nil {
				ticks = append(ticks, t)
				open = append(open, s)
			} else if !errors.Is(err, io.EOF) {
				return nil, err
			}
		}
		streams = open
		if len(open) == 0 {
			return m.finish(), nil
		}
		sum, err := sumTicks(ticks)
		if err != nil {
			return nil, err
		}
		sum.Passed += m.passed.Swap(0)
		// Save the tick before it is checked for repeats. Whoever merges the file will find the
		// same repeats, and would otherwise count them twice.
		if m.save != nil {
			if err := m.save.write(sum); err != nil {
				return nil, err
			}
		}
		m.add(sum)
	}
}

func sumTicks(ticks []*tick) (*tick, error) {
	sum := &tick{At: ticks[0].At}
	for _, t := range ticks {
		if !t.At.Equal(sum.At) {
			return nil, fmt.Errorf(
				"one run was at %v when another was at %v: give every machine the same --start-at",
				sum.At, t.At)
		}
		sum.add(t.Counts)
		sum.Draining = sum.Draining || t.Draining
		sum.Overdue += t.Overdue
		sum.Starting += t.Starting
		sum.Sent.Add(t.Sent)
		sum.Time.add(t.Time)
		sum.Traces = append(sum.Traces, t.Traces...)
		sum.Worst = max(sum.Worst, t.Worst)
		sum.Timestamps = append(sum.Timestamps, t.Timestamps...)
	}
	for which, total := range sum.series() {
		counted := newHistogram()
		for _, t := range ticks {
			if err := t.series()[which].countInto(counted); err != nil {
				return nil, err
			}
		}
		total.Counted = counted.Export()
	}
	return sum, nil
}

func (m *merge) add(t *tick) {
	m.ticks++
	if m.ticks%seenTicks == 0 {
		m.seen.age()
	}
	for ts := range t.timestamps {
		if !m.seen.add(ts) {
			t.violate("timestamp %d was given twice", ts)
		}
	}
	waits := hdrhistogram.Import(t.Waits.Counted)
	m.waits.Merge(waits)
	m.phases.add(time.Duration(m.ticks-1)*tickLength, t)
	m.lags.Merge(hdrhistogram.Import(t.Lags.Counted))
	m.result.add(t.Counts)
	m.result.LongestStallMs = max(m.result.LongestStallMs, ms(t.Worst))
	if !t.Draining {
		m.ticksInTime++
		m.answeredInTime += t.Answered
	}

	moment := Moment{
		UnixMs:     t.At.UnixMilli(),
		Count:      t.Answered,
		Overdue:    t.Overdue,
		Errors:     t.Errors,
		Violations: t.Violations,
		P99Ms:      min(percentileMs(waits, 99), ms(t.Worst)),
		WorstMs:    ms(t.Worst),
		Starting:   t.Starting,
		Sent:       t.Sent,
		time:       t.Time,
		traces:     t.Traces,
	}
	if m.keepTimeline {
		m.result.Timeline = append(m.result.Timeline, moment)
	}
	if m.watch != nil {
		moment.counts = new([seriesCount]waitCounts)
		for which, each := range t.series() {
			moment.counts[which] = countWaits(hdrhistogram.Import(each.Counted))
		}
		m.watch(moment)
	}
}

func (m *merge) finish() *Result {
	r := &m.result
	r.Seconds = (time.Duration(m.ticksInTime) * tickLength).Seconds()
	if r.Seconds > 0 {
		r.AchievedPerS = math.Round(float64(m.answeredInTime) / r.Seconds)
	}
	// A histogram rounds up, and must not put a percentile above the longest wait.
	wait := func(percent float64) float64 {
		return min(percentileMs(m.waits, percent), r.LongestStallMs)
	}
	r.P50Ms = wait(50)
	r.P99Ms = wait(99)
	r.P999Ms = wait(99.9)
	r.LagP99Ms = percentileMs(m.lags, 99)
	r.LagMaxMs = percentileMs(m.lags, 100)
	r.Phases = m.phases.finish()
	return r
}
