package placesim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/guptarohit/asciigraph"

	"github.com/ledgerline/meridian/internal/placement/planner"
)

const (
	sampleEvery = 5 * time.Second
	chartWidth  = 80
	chartHeight = 7
)

// A Report is the verdict on a run. The same scenario and seed give the same report.
type Report struct {
	Scenario   string  `json:"scenario"`
	Seed       uint64  `json:"seed"`
	Nodes      int     `json:"nodes"`
	Ranges     int     `json:"ranges"`
	SimulatedS float64 `json:"simulated_s"`

	// These five must be zero in every scenario.
	UnsafeSteps    int `json:"unsafe_steps"`
	BudgetBreaches int `json:"budget_breaches"`
	StaleCommands  int `json:"stale_commands"`
	// FalseConfirmations counts the ranges that a digest made fresh, though the range map had them
	// wrong.
	FalseConfirmations int `json:"false_confirmations"`
	// Disobeyed counts the steps that went against each kind of operator's order.
	Disobeyed map[string]int `json:"disobeyed,omitempty"`

	// OverBound is the time of a repair, or the bytes that balancing moved, divided by the least
	// that is possible.
	OverBound       float64 `json:"over_bound,omitempty"`
	HottestOverMean float64 `json:"hottest_over_mean,omitempty"`
	// RepairS is counted from the end of the wait before repair. RepairResumedS is the longest time
	// from a failover to the successor's first step of repair. Both are in seconds.
	RepairS        float64 `json:"repair_s,omitempty"`
	LeastRepairS   float64 `json:"least_repair_s,omitempty"`
	RepairResumedS float64 `json:"repair_resumed_s,omitempty"`
	// DelayByCopies is the factor by which copies raised the nodes' latency, on average over the
	// time in which any ran.
	DelayByCopies float64 `json:"delay_by_copies,omitempty"`
	// OffMeanUse is how far the furthest node ended from the mean use, as a share of it.
	OffMeanUse float64 `json:"off_mean_use"`
	// LateSteps were planned while the cluster should have been still.
	LateSteps   int `json:"late_steps"`
	MovesUndone int `json:"moves_undone"`

	// Steps counts the steps that were planned, including repeats. Applied counts those that took
	// effect.
	Steps          int                  `json:"steps"`
	Applied        map[planner.Kind]int `json:"applied"`
	RefusedByNodes int                  `json:"refused_by_nodes"`
	CopiedBytes    int64                `json:"copied_bytes"`
	PeakBytesPerS  int64                `json:"peak_bytes_per_s"`

	// Misses has each thing that the scenario required and the run did not show.
	Misses []string `json:"misses"`

	series [len(captions)][]float64
}

var captions = [...]string{
	"replicas on dead nodes",
	"copying, MB/s",
	"furthest node from the mean disk use, %",
	"busiest node over the mean, %",
}

func (w *World) sample() {
	if w.now%sampleEvery != 0 {
		return
	}
	var dead int
	for _, n := range w.nodes {
		if n.dead {
			dead += n.replicas
		}
	}
	off, _ := w.imbalance()
	// These are in the order of captions.
	values := [...]float64{
		float64(dead),
		float64(w.cluster.bytesPerS) / megabyte,
		100 * off,
		100 * max(w.hottestOverMean()-1, 0),
	}
	for i, value := range values {
		w.report.series[i] = append(w.report.series[i], value)
	}
}

func (w *World) require(ok bool, format string, args ...any) {
	if !ok {
		w.report.Misses = append(w.report.Misses, fmt.Sprintf(format, args...))
	}
}

// Report gives the verdict so far.
func (w *World) Report() Report {
	r := w.report
	r.Nodes = len(w.nodes)
	r.Ranges = w.config.Ranges
	r.SimulatedS = w.now.Seconds()
	r.OffMeanUse, _ = w.imbalance()
	r.DelayByCopies = w.noise.delaySum / float64(max(w.noise.delaySamples, 1))
	r.Misses = append([]string{}, r.Misses...)
	none := func(count int, what string) {
		if count > 0 {
			r.Misses = append(r.Misses, fmt.Sprint(count, " ", what))
		}
	}
	none(r.UnsafeSteps, "unsafe steps")
	none(r.BudgetBreaches, "budget breaches")
	none(r.StaleCommands, "stale commands")
	none(r.FalseConfirmations, "false confirmations")
	for _, order := range slices.Sorted(maps.Keys(r.Disobeyed)) {
		none(r.Disobeyed[order], "steps against "+order)
	}
	return r
}

// Print writes the report for people, with a chart of each thing that changed much.
func (r Report) Print(out io.Writer) {
	took := time.Duration(r.SimulatedS) * time.Second
	fmt.Fprintf(out, "%s, seed %d: %d nodes and %d ranges for %v\n\n",
		r.Scenario, r.Seed, r.Nodes, r.Ranges, took)
	for i, series := range r.series {
		if len(series) > 1 && slices.Max(series)-slices.Min(series) > 10 {
			chart := asciigraph.Plot(series,
				asciigraph.Width(chartWidth), asciigraph.Height(chartHeight),
				asciigraph.LowerBound(0), asciigraph.Precision(0),
				asciigraph.Caption(fmt.Sprintf("%s, from 0 to %v", captions[i], took)))
			fmt.Fprintf(out, "%s\n\n", chart)
		}
	}
	line := func(shown bool, format string, args ...any) {
		if shown {
			fmt.Fprintf(out, format+"\n", args...)
		}
	}
	line(r.RepairS > 0,
		"repair      %.0f s after the wait, where the budgets allow no less than %.0f s",
		r.RepairS, r.LeastRepairS)
	line(r.RepairResumedS > 0, "failover    repair resumed after %.1f s", r.RepairResumedS)
	line(r.OverBound > 0, "over bound  %.3f times the least possible", r.OverBound)
	line(r.DelayByCopies > 0, "foreground  copies raised latency %.2f times", r.DelayByCopies)
	line(r.HottestOverMean > 0, "heat        the busiest node at %.3f times the mean, at worst",
		r.HottestOverMean)
	line(true, "disks       every node within %.1f%% of the mean use", 100*r.OffMeanUse)
	line(true,
		"moves       %d copies of %.1f GB at up to %.0f MB/s, %d transfers, %d splits, "+
			"%d merges; %d undone",
		r.Applied[planner.AddLearner], float64(r.CopiedBytes)/gigabyte,
		float64(r.PeakBytesPerS)/megabyte,
		r.Applied[planner.Transfer], r.Applied[planner.Split],
		r.Applied[planner.Merge], r.MovesUndone)
	line(true, "safety      %d unsafe steps, %d budget breaches, %d stale commands",
		r.UnsafeSteps, r.BudgetBreaches, r.StaleCommands)
	for _, miss := range r.Misses {
		line(true, "MISSED      %s", miss)
	}
}
