package failover

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
)

// Sick is what one sickness cost, besides its stall.
type Sick struct {
	// Quiet is before the fault, and During runs from 1 s after it began until it was mended.
	// After is the first second in which the load had spread out again, or else the last one seen.
	Quiet  Period `json:"quiet"`
	During Period `json:"during"`
	After  Period `json:"after"`
	// RouteStallMs is the longest wait for a route that was asked for during the fault.
	RouteStallMs float64 `json:"route_stall_ms"`
	// Terms counts the Raft terms that began during the fault, and TermsAfter those that began from
	// then until the end of After.
	Terms       uint64 `json:"terms"`
	TermsAfter  uint64 `json:"terms_after"`
	SpreadAgain bool   `json:"spread_again"`
	// SpreadAfterMs runs from the mending to the end of After.
	SpreadAfterMs float64 `json:"spread_after_ms"`
}

// drainedAt returns the time by which every request that was stuck when the fault was mended had
// been answered.
func (f *Fault) drainedAt(moments []load.Moment) time.Time {
	during := load.Between(moments, f.At, f.MendedAt)
	if len(during) > 0 && load.Flowing(during[len(during)-1]) {
		return f.MendedAt
	}
	after := load.Between(moments, f.MendedAt, f.EndedAt)
	if i := slices.IndexFunc(after, load.Flowing); i >= 0 {
		return after[i].End()
	}
	return f.EndedAt
}

func (s *Sick) String() string {
	return fmt.Sprintf("route stall %.1f ms, p99 %.2f ms against %.2f, %d terms",
		s.RouteStallMs, s.During.P99Ms, s.Quiet.P99Ms, s.Terms)
}

// printSick gives the worst stalls and retries of each sickness, and the medians of the rest.
func (r Report) printSick(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "SICKNESS\tTIMES\tWORST STALL\tOF ROUTES\tQUIET P99\tSICK P99\tMESSAGES\t"+
		"RETRIES\tTERMS\tSPREAD AGAIN\tLAB LATE\tERRORS\tVIOLATIONS")
	for _, o := range r.Kinds {
		if !o.isSickness() {
			continue
		}
		var stallMs, routeStallMs, late, extra float64
		var quiet, sick, messages []float64
		var spread int
		var terms, termsAfter uint64
		for _, f := range o.Faults {
			stallMs = max(stallMs, f.StallMs, f.MendedStallMs)
			routeStallMs = max(routeStallMs, f.Sick.RouteStallMs)
			late = max(late, f.Sick.During.LateShare)
			extra = max(extra, f.Sick.During.ExtraShare)
			quiet = append(quiet, f.Sick.Quiet.P99Ms)
			sick = append(sick, f.Sick.During.P99Ms)
			messages = append(messages,
				f.Sick.During.GatewayMessages/f.Sick.Quiet.GatewayMessages-1)
			terms += f.Sick.Terms
			termsAfter += f.Sick.TermsAfter
			if f.Sick.SpreadAgain {
				spread++
			}
		}
		fmt.Fprintf(table, "%s\t%d\t%.1f ms\t%.1f ms\t%.2f ms\t%.2f ms\t%+.0f%%\t", o.Kind,
			len(o.Faults), stallMs, routeStallMs, median(quiet), median(sick), 100*median(messages))
		fmt.Fprintf(table, "%.1f%%\t%d + %d\t%d of %d\t%.0f%%\t%d\t%d\n", 100*extra,
			terms, termsAfter, spread, len(o.Faults), 100*late, o.Errors, o.Violations)
	}
}

func (o Outcome) isSickness() bool { return o.Faults[0].Sick != nil }
