package probe

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

const (
	megabyte = 1e6
	gigabyte = 1e9
)

// Report is what a run saw. Its counts of copied bytes include those that ranges only declare.
type Report struct {
	Phases  []Phase  `json:"phases"`
	Repairs []Repair `json:"repairs"`
	Checked
	Bank bank.Report `json:"bank,omitzero"`
}

// Checked is the check of promise P5.
type Checked struct {
	// Commands counts the commands that storage nodes received. Unprompted counts those that were
	// for a range which had not reported to their sender.
	Commands   int64 `json:"commands"`
	Unprompted int64 `json:"unprompted"`
	// PartialViews counts the times that the leader was seen with an incomplete range map.
	// BalancedEarly counts those at which it had already begun to balance.
	PartialViews  int64 `json:"partial_views"`
	BalancedEarly int64 `json:"balanced_early"`
}

func (c Checked) violations() int64 { return c.Unprompted + c.BalancedEarly }

// Phase sums up one part of a run. Each figure is the worst in the phase, unless its name or
// comment says otherwise.
type Phase struct {
	FromSeconds float64 `json:"from_seconds"`
	// RoutesGapSeconds is the longest time in which no member gave a route.
	RoutesGapSeconds float64 `json:"routes_gap_seconds"`
	// SchedulingGapSeconds is the longest time in which no leader had either made a decision or had
	// a complete range map.
	SchedulingGapSeconds float64 `json:"scheduling_gap_seconds"`
	// WholeGapSeconds is the longest time in which no leader had a complete range map, which it
	// needs for balancing.
	WholeGapSeconds float64 `json:"whole_gap_seconds"`
	NoMajority      int     `json:"no_majority"`
	// CopiedBytesPerS is as the storage nodes count it. ReservedBytesPerS is what the planner had
	// reserved of the cluster's budget, which is BudgetBytesPerS.
	CopiedBytesPerS   int64 `json:"copied_bytes_per_s"`
	ReservedBytesPerS int64 `json:"reserved_bytes_per_s"`
	BudgetBytesPerS   int64 `json:"budget_bytes_per_s"`
	// The bank's figures are of the transfers that ended in this phase.
	Commits   int64   `json:"commits"`
	BankP50Ms float64 `json:"bank_p50_ms"`
	BankP99Ms float64 `json:"bank_p99_ms"`
	// TransfersGapSeconds is the longest time in which some teller finished no transfer.
	TransfersGapSeconds float64 `json:"transfers_gap_seconds"`
	// LeaderCores is the mean use of CPU, and LeaderPeakCores the highest. Both include the work of
	// answering the probe.
	LeaderCores     float64 `json:"leader_cores"`
	LeaderPeakCores float64 `json:"leader_peak_cores"`
	LeaderBytes     int64   `json:"leader_bytes"`

	waitsMicros                *hdrhistogram.Histogram
	leaderSpent, leaderSeconds float64
}

// Repair is one period of repair. It lasts from when the first degraded range has waited out the
// planner's repair_wait until no range is degraded.
type Repair struct {
	FromSeconds     float64 `json:"from_seconds"`
	Seconds         float64 `json:"seconds"`
	Ranges          int     `json:"ranges"`
	Bytes           int64   `json:"bytes"`
	BudgetBytesPerS int64   `json:"budget_bytes_per_s"`
	// Left is the ranges still degraded when the run ended.
	Left int `json:"left"`
}

// Moment is the state of a run at one time, for showing progress.
type Moment struct {
	Seconds         float64
	Planner         planner.Progress
	CopiedBytesPerS int64
	Checked
}

func (m Moment) String() string {
	return fmt.Sprintf("%4.0fs %7d degraded %5d moves %4d copies   %5.1f GB/s copied, "+
		"%5.1f reserved, %5.1f allowed   %d violations",
		m.Seconds, m.Planner.Degraded, m.Planner.Moves, m.Planner.Copies,
		float64(m.CopiedBytesPerS)/gigabyte,
		float64(m.Planner.BytesPerS)/gigabyte,
		float64(m.Planner.Budget.BytesPerS)/gigabyte, m.violations())
}

// Print is the report for people.
func (r Report) Print(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FROM\tROUTES\tSCHEDULING\tWHOLE\tGB/S COPIED, RESERVED (BUDGET)\t"+
		"BANK P50, P99, GAP\tLEADER'S CORES\tMEMORY")
	for _, p := range r.Phases {
		fmt.Fprintf(table,
			"%g s\t%.2f s\t%.1f s\t%.1f s\t%.1f, %.1f (%.1f)\t%.0f, %.0f ms, %.1f s\t"+
				"%.2f, peak %.1f\t%.0f MB\n",
			p.FromSeconds, p.RoutesGapSeconds, p.SchedulingGapSeconds, p.WholeGapSeconds,
			float64(p.CopiedBytesPerS)/gigabyte, float64(p.ReservedBytesPerS)/gigabyte,
			float64(p.BudgetBytesPerS)/gigabyte,
			p.BankP50Ms, p.BankP99Ms, p.TransfersGapSeconds, p.LeaderCores, p.LeaderPeakCores,
			float64(p.LeaderBytes)/megabyte)
	}
	_ = table.Flush()
	for _, repair := range r.Repairs {
		fmt.Fprintf(out,
			"repair from %.0f s: %d ranges in %.0f s, where the budget allows %.0f s; %d left\n",
			repair.FromSeconds,
			repair.Ranges, repair.Seconds,
			float64(repair.Bytes)/float64(repair.BudgetBytesPerS), repair.Left)
	}
	fmt.Fprintf(out, "P5: %d violations in %d commands and %d looks at a partial range map\n",
		r.violations(), r.Commands, r.PartialViews)
	fmt.Fprintf(out, "bank: %d violations in %d transfers and %d snapshots\n",
		r.Bank.Violations, r.Bank.Commits, r.Bank.Snapshots)
}

// Err says why the run counts as failed, if it does.
func (r Report) Err() error {
	switch {
	case r.violations() > 0:
		return fmt.Errorf("promise P5 was broken: %d commands were for unreported ranges, "+
			"and balancing was seen on a partial range map %d times",
			r.Unprompted, r.BalancedEarly)
	case r.Bank.Violations > 0:
		return fmt.Errorf("the books are wrong: %s", r.Bank.Problems[0])
	}
	return nil
}
