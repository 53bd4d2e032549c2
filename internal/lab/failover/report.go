package failover

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ledgerline/meridian/internal/lab/load"
)

// Report is an outcome for each kind of fault.
type Report struct {
	Violations int64     `json:"violations"`
	Kinds      []Outcome `json:"kinds"`
}

// Outcome is what one kind of fault cost. Its load.Result covers the whole run, so that its longest stall is
// the worst of any fault, mending included.
type Outcome struct {
	Kind string `json:"kind"`
	load.Result
	MedianStallMs float64 `json:"median_stall_ms"`
	// QuietP99Ms is that of the median moment before the first fault.
	QuietP99Ms    float64 `json:"quiet_p99_ms"`
	NormalAfterMs float64 `json:"normal_after_ms"` // The longest of any fault.
	// Terms is how many began. More than one for each leader lost means needless elections.
	Terms uint64 `json:"terms"`
	// CPUSecondsPerMillion is what the members and relays spent on a million timestamps, if there was no fault.
	CPUSecondsPerMillion float64 `json:"cpu_s_per_million,omitempty"`
	Faults               []Fault `json:"faults"`

	moments []load.Moment
}

// Fault is one strike.
type Fault struct {
	Victim   string    `json:"victim,omitempty"`
	At       time.Time `json:"at"`
	MendedAt time.Time `json:"mended_at"`
	EndedAt  time.Time `json:"-"`
	// StallMs is the longest wait while the fault lasted, and MendedStallMs the longest while its victim came back.
	StallMs       float64 `json:"stall_ms"`
	MendedStallMs float64 `json:"mended_stall_ms"`
	// NormalAfterMs runs from the strike until the p99 was normal, and stayed so for calmMoments.
	NormalAfterMs float64 `json:"normal_after_ms"`
}

const calmMoments = 3

func (f *Fault) judge(moments []load.Moment, quietP99Ms float64) {
	during := between(moments, f.At, f.MendedAt)
	f.StallMs, f.MendedStallMs = worstMs(during), worstMs(between(moments, f.MendedAt, f.EndedAt))

	// A moment's p99 is noisy, and all the more when it is a fraction of a millisecond.
	normalMs := max(2*quietP99Ms, quietP99Ms+1)
	// The search for calm starts at the stall, which may come well after the strike.
	stalled := slices.IndexFunc(during, func(m load.Moment) bool { return m.WorstMs == f.StallMs })
	f.NormalAfterMs = 0
	calm := 0
	for i, m := range between(moments, f.At, f.EndedAt) {
		if calm++; !flowing(m) || m.P99Ms > normalMs {
			calm, f.NormalAfterMs = 0, float64(end(m).Sub(f.At).Milliseconds())
		} else if calm >= calmMoments && i > stalled {
			return
		}
	}
}

func (o *Outcome) sumUp(result *load.Result, moments []load.Moment) {
	o.Result, o.moments = *result, moments
	var quiet, stalls []float64
	for _, m := range between(moments, time.Time{}, o.Faults[0].At) {
		quiet = append(quiet, m.P99Ms)
	}
	o.QuietP99Ms = median(quiet)
	for i := range o.Faults {
		f := &o.Faults[i]
		f.judge(moments, o.QuietP99Ms)
		stalls, o.NormalAfterMs = append(stalls, f.StallMs), max(o.NormalAfterMs, f.NormalAfterMs)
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
	fmt.Fprintln(table, "FAULT\tTIMES\tWORST STALL\tMEDIAN\tNORMAL AFTER\tQUIET P99\tTERMS\tERRORS\tVIOLATIONS")
	for _, o := range r.Kinds {
		fmt.Fprintf(table, "%s\t%d\t%.1f ms\t%.1f ms\t%.0f ms\t%.2f ms\t%d\t%d\t%d\n", o.Kind, len(o.Faults),
			o.LongestStallMs, o.MedianStallMs, o.NormalAfterMs, o.QuietP99Ms, o.Terms, o.Errors, o.Violations)
	}
	table.Flush()
	for _, o := range r.Kinds {
		if o.CPUSecondsPerMillion > 0 {
			fmt.Fprintf(&out, "\nWith no fault:\n%sserver CPU     %.2f s for a million timestamps\n", &o.Result, o.CPUSecondsPerMillion)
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
