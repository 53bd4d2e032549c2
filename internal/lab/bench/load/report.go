package load

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

// Progress returns a Plan.Watch that writes a line for each second.
func Progress(out io.Writer) func(Moment) {
	const perSecond = int(time.Second / MomentLength)
	var second Moment
	var moments int
	return func(m Moment) {
		second.Count += m.Count
		second.Errors += m.Errors
		second.Violations += m.Violations
		second.P99Ms = max(second.P99Ms, m.P99Ms)
		second.WorstMs = max(second.WorstMs, m.WorstMs)
		moments++
		if moments%perSecond == 0 {
			fmt.Fprintf(out,
				"%4ds %9d/s   p99 up to %8.3f ms   longest %8.3f ms   %d errors   %d violations\n",
				moments/perSecond, second.Count, second.P99Ms, second.WorstMs,
				second.Errors, second.Violations)
			second = Moment{}
		}
	}
}

// String is the result for people.
func (r *Result) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "achieved       %.0f timestamps a second for %g s\n", r.AchievedPerS, r.Seconds)
	fmt.Fprintf(&b, "wait           p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms\n",
		r.P50Ms, r.P99Ms, r.P999Ms)
	fmt.Fprintf(&b, "longest stall  %.3f ms\n", r.LongestStallMs)
	fmt.Fprintf(&b, "own lag        p99 %.3f ms, longest %.3f ms\n", r.LagP99Ms, r.LagMaxMs)
	fmt.Fprintf(&b, "violations     %d in %d answers\n", r.Violations, r.Answered)
	if r.Passed > 0 {
		fmt.Fprintf(&b, "passed on      %d timestamps between machines\n", r.Passed)
	}
	if r.Errors > 0 {
		fmt.Fprintf(&b, "errors         %d, each retried; the first: %s\n", r.Errors, r.FirstError)
	}
	if r.Unanswered > 0 {
		fmt.Fprintf(&b, "unanswered     %d, timed until the run gave up\n", r.Unanswered)
	}
	for _, p := range r.Phases {
		fmt.Fprintln(&b, p)
	}
	if r.LagP99Ms > 1 && r.LagP99Ms > r.P99Ms/2 {
		b.WriteString("The load could not keep its own schedule: give it more cores, " +
			"or spread it over machines.\n")
	}
	return b.String()
}

// Err says why the run counts as failed, if it does.
func (r *Result) Err() error {
	if r.Violations > 0 {
		return fmt.Errorf("%d answers were wrong; the first: %s",
			r.Violations, r.FirstViolation)
	}
	if r.Answered == 0 && r.Unanswered > 0 {
		return errors.New("no request was answered: see `meridian status`")
	}
	return nil
}
