package failover

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
)

// Report is an outcome for each kind of fault.
type Report struct {
	Violations int64     `json:"violations"`
	Kinds      []Outcome `json:"kinds"`
}

// Outcome is what one kind of fault cost. Its load.Result covers the whole run, so that its longest
// stall is the worst of any fault, mending included.
type Outcome struct {
	Kind string `json:"kind"`
	load.Result
	MedianStallMs float64 `json:"median_stall_ms"`
	// QuietP99Ms is the median of the p99 waits of the moments before the first fault.
	QuietP99Ms    float64 `json:"quiet_p99_ms"`
	NormalAfterMs float64 `json:"normal_after_ms"` // The longest of any fault.
	Placement             // The worst of any fault.
	// Terms is how many Raft terms began. More than one for each leader that was lost means that
	// there were needless elections.
	Terms uint64 `json:"terms"`
	// CPUSecondsPerMillion is what the members and relays spent on a million timestamps, if there
	// was no fault.
	CPUSecondsPerMillion float64 `json:"cpu_s_per_million,omitempty"`
	Faults               []Fault `json:"faults"`

	moments []load.Moment
}

// Fault is what one injection of a fault cost.
type Fault struct {
	Victim   string    `json:"victim,omitempty"`
	At       time.Time `json:"at"`
	MendedAt time.Time `json:"mended_at"`
	EndedAt  time.Time `json:"-"`
	// StallMs is the longest wait while the fault lasted, and MendedStallMs the longest while its
	// victim came back.
	StallMs       float64 `json:"stall_ms"`
	MendedStallMs float64 `json:"mended_stall_ms"`
	// NormalAfterMs runs from the injection until the p99 was normal, and stayed so for
	// normalMoments moments in a row.
	NormalAfterMs float64 `json:"normal_after_ms"`
	Placement

	Sick *Sick `json:"sick,omitempty"`
}

const normalMoments = 3

// computeStalls sets the fault's stalls, and the time until its p99 was normal again.
func (f *Fault) computeStalls(moments []load.Moment, quietP99Ms float64) {
	over := f.MendedAt
	if f.Sick != nil {
		over = f.drainedAt(moments)
	}
	during := load.Between(moments, f.At, over)
	f.StallMs = worstMs(during)
	f.MendedStallMs = worstMs(load.Between(moments, over, f.EndedAt))

	// The p99 of one moment is noisy, especially when it is a fraction of a millisecond. So normal
	// is anything up to twice the quiet p99, or up to 1 ms above it.
	normalMs := max(2*quietP99Ms, quietP99Ms+1)
	// The worst stall may come well after the fault was injected, and normal moments before it do
	// not count as a recovery.
	stalled := slices.IndexFunc(during, func(m load.Moment) bool { return m.WorstMs == f.StallMs })
	f.NormalAfterMs = 0
	normal := 0
	for i, m := range load.Between(moments, f.At, f.EndedAt) {
		normal++
		if !load.Flowing(m) || m.P99Ms > normalMs {
			normal = 0
			f.NormalAfterMs = float64(m.End().Sub(f.At).Milliseconds())
		} else if normal >= normalMoments && i > stalled {
			return
		}
	}
}

func (o *Outcome) summarise(result *load.Result, moments []load.Moment) {
	o.Result = *result
	o.moments = moments
	var quiet, stalls []float64
	for _, m := range load.Between(moments, time.Time{}, o.Faults[0].At) {
		quiet = append(quiet, m.P99Ms)
	}
	o.QuietP99Ms = median(quiet)
	for i := range o.Faults {
		f := &o.Faults[i]
		f.computeStalls(moments, o.QuietP99Ms)
		o.include(f.Placement)
		stalls = append(stalls, f.StallMs)
		o.NormalAfterMs = max(o.NormalAfterMs, f.NormalAfterMs)
	}
	o.MedianStallMs = median(stalls)
}

func median(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// String is the report for people.
func (r Report) String() string {
	var out strings.Builder
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	outages := slices.DeleteFunc(slices.Clone(r.Kinds), Outcome.isSickness)
	if len(outages) < len(r.Kinds) {
		r.printSick(&out)
		if len(outages) == 0 {
			return out.String()
		}
		out.WriteString("\n")
	}
	fmt.Fprintln(table, "FAULT\tTIMES\tWORST STALL\tMEDIAN\tNORMAL AFTER\tQUIET P99\tTERMS\t"+
		"ERRORS\tVIOLATIONS\tROUTE WAIT\tVIEW COMPLETE")
	for _, o := range outages {
		fmt.Fprintf(table, "%s\t%d\t%.1f ms\t%.1f ms\t%.0f ms\t%.2f ms\t%d\t%d\t%d\t%s\n",
			o.Kind, len(o.Faults), o.LongestStallMs, o.MedianStallMs, o.NormalAfterMs,
			o.QuietP99Ms, o.Terms, o.Errors, o.Violations, o.columns())
	}
	table.Flush()
	for _, o := range r.Kinds {
		if o.CPUSecondsPerMillion > 0 {
			fmt.Fprintf(&out,
				"\nWith no fault:\n%sserver CPU     %.2f s for a million timestamps\n",
				&o.Result, o.CPUSecondsPerMillion)
		}
	}
	return out.String()
}

// Err says why the measurement counts as failed, if it does.
func (r Report) Err() error {
	for _, o := range r.Kinds {
		if err := o.Err(); err != nil {
			return fmt.Errorf("%s: %w", o.Kind, err)
		}
	}
	return nil
}

func answers(moments []load.Moment) (count int64) {
	for _, m := range moments {
		count += m.Count
	}
	return count
}

func worstMs(moments []load.Moment) (worst float64) {
	for _, m := range moments {
		worst = max(worst, m.WorstMs)
	}
	return worst
}
