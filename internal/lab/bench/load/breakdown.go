package load

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Spread is how long something took for half, 90%, 99% and all of those that did it.
type Spread struct {
	P50Ms  float64 `json:"p50_ms"`
	P90Ms  float64 `json:"p90_ms"`
	P99Ms  float64 `json:"p99_ms"`
	LastMs float64 `json:"last_ms"`
}

func spreadOf(h *hdrhistogram.Histogram) Spread {
	return Spread{
		percentileMs(h, 50), percentileMs(h, 90), percentileMs(h, 99), percentileMs(h, 100),
	}
}

// SpreadOf is accurate to 1%.
func SpreadOf(times []time.Duration) Spread {
	h := newHistogram()
	for _, took := range times {
		_ = h.RecordValue(min(took, longestRecorded).Microseconds())
	}
	return spreadOf(h)
}

func (s Spread) String() string {
	if s.LastMs >= 1000 {
		return fmt.Sprintf("%.0f %.0f %.0f %.0f", s.P50Ms, s.P90Ms, s.P99Ms, s.LastMs)
	}
	return fmt.Sprintf("%.3g %.3g %.3g %.3g", s.P50Ms, s.P90Ms, s.P99Ms, s.LastMs)
}

// Starts is how long the gateways took that connected, or were restarted, in some moments.
func Starts(moments []Moment) Spread { return spreadOf(histogramOf(moments, starts)) }

// Breakdown says where the traced requests of some moments spent their waits.
type Breakdown struct {
	Traces int            `json:"traces"`
	Stages [Stages]Spread `json:"stages"`
	Whole  Spread         `json:"whole"`
	// All describes all the requests, and Slowest the slowest 1%.
	All     Group `json:"all"`
	Slowest Group `json:"slowest"`
	// Workers is how the generator's own time was spent.
	Workers WorkerTime `json:"workers"`
}

// Group describes some requests. All its fields but MeanMs are shares of them, from 0 to 1.
type Group struct {
	MeanMs [Stages]float64 `json:"mean_ms"`
	// InBurst fell due in the part of each period that has the burst, if the plan has bursts.
	InBurst float64 `json:"in_burst"`
	Retried float64 `json:"retried"`
	// AtBusyGateway are at gateways that make over busyRatePerS requests a second.
	AtBusyGateway float64 `json:"at_busy_gateway"`
	// These are the largest shares that any one frontend, worker and second has.
	OneFrontend float64 `json:"one_frontend"`
	OneWorker   float64 `json:"one_worker"`
	OneSecond   float64 `json:"one_second"`
}

// busyRatePerS is about the rate from which a gateway at the peak always has a request waiting.
const busyRatePerS = 200

// BreakDown returns nil if the moments have no traces, which need Plan.KeepsTraces.
func BreakDown(moments []Moment) *Breakdown {
	var b Breakdown
	var traces []Trace
	for _, m := range moments {
		traces = append(traces, m.traces...)
		b.Workers.add(m.time)
	}
	if len(traces) == 0 {
		return nil
	}
	b.Traces = len(traces)
	times := make([]time.Duration, len(traces))
	spread := func(of func(*Trace) time.Duration) Spread {
		for i := range traces {
			times[i] = of(&traces[i])
		}
		return SpreadOf(times)
	}
	for stage := range Stages {
		b.Stages[stage] = spread(func(t *Trace) time.Duration { return t.Took(stage) })
	}
	b.Whole = spread((*Trace).Wait)
	slices.SortFunc(traces, func(a, b Trace) int { return cmp.Compare(a.Wait(), b.Wait()) })
	b.All = describe(traces)
	b.Slowest = describe(traces[len(traces)*99/100:])
	return &b
}

func describe(traces []Trace) (g Group) {
	each := 1 / float64(len(traces))
	frontends := map[int]float64{}
	workers := map[int]float64{}
	seconds := map[int]float64{}
	for _, t := range traces {
		for stage := range Stages {
			g.MeanMs[stage] += each * ms(t.Took(stage))
		}
		if isInBurst(t.Due.Seconds()) {
			g.InBurst += each
		}
		if t.WasRetried {
			g.Retried += each
		}
		if t.RatePerS > busyRatePerS {
			g.AtBusyGateway += each
		}
		frontends[int(t.Frontend)] += each
		workers[int(t.Worker)] += each
		seconds[int(t.Due/time.Second)] += each
	}
	largest := func(shares map[int]float64) float64 {
		return slices.Max(slices.Collect(maps.Values(shares)))
	}
	g.OneFrontend = largest(frontends)
	g.OneWorker = largest(workers)
	g.OneSecond = largest(seconds)
	return g
}

var stageNames = [Stages]string{
	NotMade: "not yet made*", InBatch: "in the batch", NotSent: "not yet sent*",
	InTransit: "there and back", Held: "held", Unread: "unread*",
}

// String is a table for people.
func (b *Breakdown) String() string {
	var out strings.Builder
	fmt.Fprintf(&out, "  %d traces, ms (* is own lag): p50 p90 p99 last | mean, of slowest 1%%\n",
		b.Traces)
	for stage, name := range stageNames {
		fmt.Fprintf(&out, "  %-14s %v | %.2f %.2f\n",
			name, b.Stages[stage], b.All.MeanMs[stage], b.Slowest.MeanMs[stage])
	}
	fmt.Fprintf(&out, "  %-14s %v\n", "whole", b.Whole)
	both := func(all, slowest float64) string {
		return fmt.Sprintf("%.0f (%.0f)", 100*slowest, 100*all)
	}
	fmt.Fprintf(&out, "  %% of slowest (of all): in a burst %s, retried %s, busy gateway %s, "+
		"one frontend %s, one worker %s, one second %s\n",
		both(b.All.InBurst, b.Slowest.InBurst), both(b.All.Retried, b.Slowest.Retried),
		both(b.All.AtBusyGateway, b.Slowest.AtBusyGateway),
		both(b.All.OneFrontend, b.Slowest.OneFrontend),
		both(b.All.OneWorker, b.Slowest.OneWorker), both(b.All.OneSecond, b.Slowest.OneSecond))
	w := b.Workers
	percent := float64(w.Loop+w.Goroutines+w.Idle) / 100
	fmt.Fprintf(&out, "  %% of workers' time: datagrams %.0f, goroutines %.0f, idle %.0f\n",
		float64(w.Loop)/percent, float64(w.Goroutines)/percent, float64(w.Idle)/percent)
	return out.String()
}
