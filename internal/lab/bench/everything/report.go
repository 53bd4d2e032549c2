package everything

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/bench/rig"
)

// Report is what a run measured. Its Counts cover the whole run.
type Report struct {
	Conditions string    `json:"conditions"`
	SetUp      rig.SetUp `json:"set_up"`
	Rows       []Row     `json:"rows"`
	load.Counts
}

// Row is the service during one event.
type Row struct {
	Event string `json:"event"`
	load.Span
	BySecond []load.Second `json:"by_second"`
	// Starts is zero unless gateways were restarted, and Breakdown is nil without traces.
	Starts    load.Spread     `json:"starts,omitzero"`
	Breakdown *load.Breakdown `json:"breakdown,omitempty"`
	// StolenCores is how many cores the host of a virtual machine withheld, on average.
	StolenCores float64 `json:"stolen_cores"`
	// Elections counts the Raft terms that began, until the cluster had recovered.
	Elections uint64   `json:"elections"`
	Servers   []Server `json:"servers"`
	Figures   []Figure `json:"figures,omitempty"`
	// IsUnfinished says that the cluster did not recover.
	IsUnfinished bool `json:"unfinished,omitempty"`

	// The Span is of the waits that ended between these times.
	from, to time.Time
}

// Figure is a measure that only some events have.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

func (r *Row) add(name string, value float64, unit string) {
	r.Figures = append(r.Figures, Figure{name, value, unit})
}

func (r *Row) addTimeSince(name string, since time.Time) {
	r.add(name, time.Since(since).Seconds(), "s")
}

func conditions(c Config) string {
	transport := "plaintext"
	if c.Cluster.TLS {
		transport = "TLS"
	}
	transport += ", client " + c.Load.Client
	if c.Load.FollowsFeed {
		transport += ", route feed"
	}
	if c.Veth {
		transport += ", veth"
	}
	if len(c.Sites) > 0 {
		transport += fmt.Sprint(", sites ", c.Sites)
	}
	return fmt.Sprintf("%d gateways (skew %g, burst %g), %s/s, %s, %s ranges on %d nodes, "+
		"%d members and %d relays on %d cores",
		c.Load.Gateways, c.Load.Skew, c.Load.Burst, short(c.Load.Rate), transport,
		short(float64(c.Ranges)), min(c.Stores, c.Ranges),
		c.Cluster.Members, c.Cluster.Relays, len(c.Cluster.CPUs))
}

// short writes a number with three digits.
func short(value float64) string {
	switch {
	case value >= 999_500:
		return fmt.Sprintf("%.3gM", value/1e6)
	case value >= 10_000:
		return fmt.Sprintf("%.3gk", value/1e3)
	case value >= 100:
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.3g", value)
}

// String is the report for people, in three lines for each event.
func (r Report) String() string {
	var out strings.Builder
	fmt.Fprintln(&out, r.Conditions)
	var unloadedBytes int64
	for _, usage := range r.SetUp.Unloaded {
		unloadedBytes = max(unloadedBytes, usage.MemoryBytes)
	}
	fmt.Fprintf(&out, "set-up: join %.1f s, first reports %.1f s (%d MiB), connect %.1f s, "+
		"%d elections\n", r.SetUp.JoinSeconds, r.SetUp.ReportSeconds, unloadedBytes>>20,
		r.SetUp.ConnectSeconds, r.SetUp.Elections)
	fmt.Fprintf(&out, "  p50 p90 p99 last, ms: nodes reported %v; gateways connected %v\n",
		r.SetUp.Reported, r.SetUp.Connected)
	for _, row := range r.Rows {
		out.WriteString(row.String())
	}
	fmt.Fprintf(&out, "%d wrong answers in %s, %d errors\n",
		r.Violations, short(float64(r.Answered)), r.Errors)
	if r.FirstError != "" {
		fmt.Fprintf(&out, "first error: %.120s\n", r.FirstError)
	}
	return out.String()
}

func (r Row) String() string {
	var out strings.Builder
	fmt.Fprintf(&out, "%s: %s/s, p50 %s, p99 %s (quiet %s), p99.9 %s, worst %s ms",
		r.Event, short(r.PerS), short(r.P50Ms), short(r.P99Ms), short(r.QuietP99Ms),
		short(r.P999Ms), short(r.WorstMs))
	if r.IsUnfinished {
		out.WriteString(", UNFINISHED")
	}
	fmt.Fprintf(&out, ", %d elections", r.Elections)
	for _, figure := range r.Figures {
		fmt.Fprintf(&out, ", %s %s %s", figure.Name, short(figure.Value), figure.Unit)
	}
	var cores []string
	var most Server
	for _, server := range r.Servers {
		cores = append(cores, fmt.Sprintf("%.1f", server.Cores))
		most.MemoryBytes = max(most.MemoryBytes, server.MemoryBytes)
		most.OpenFiles = max(most.OpenFiles, server.OpenFiles)
	}
	out.WriteString("\n  ")
	if r.MessagesPerS > 0 {
		fmt.Fprintf(&out, "%s msg/s; ", short(r.MessagesPerS))
	}
	if r.RoutesPerS > 0 {
		fmt.Fprintf(&out, "routes %s/s, p99 %s, worst %s; ",
			short(r.RoutesPerS), short(r.RouteP99Ms), short(r.RouteWorstMs))
	}
	fmt.Fprintf(&out, "%s cores, %d MiB, %d fds; %s", strings.Join(cores, "+"),
		most.MemoryBytes>>20, most.OpenFiles, r.doubts())
	if r.WorkersBusy > 0 {
		fmt.Fprintf(&out, ", %.0f%% busy", 100*r.WorkersBusy)
	}
	fmt.Fprintf(&out, "\n  worst seconds (p99/longest/longest own lag):")
	for _, s := range r.worstSeconds() {
		fmt.Fprintf(&out, " at %d s %s/%s/%s;",
			s.Index, short(s.P99Ms), short(s.WorstMs), short(s.WorstOwnLagMs))
	}
	fmt.Fprintf(&out, " %d of %d over %d ms\n", r.spellSeconds(), len(r.BySecond), spellMs)
	if r.Starts.LastMs > 0 {
		fmt.Fprintf(&out, "  gateways started (p50 p90 p99 last): %v ms\n", r.Starts)
	}
	if r.Breakdown != nil {
		out.WriteString(r.Breakdown.String())
	}
	return out.String()
}

// noisyCores is where a host begins to decide the p99. On 32 cores, 1% of requests can meet a
// stolen core once 0.3 cores are stolen (journal/load-generator.md).
const noisyCores = 0.2

// doubts says how much of the waits may not be the product's.
func (r Row) doubts() string {
	text := "own lag " + short(r.OwnLagP99Ms)
	if r.IsGeneratorBound() {
		text += " GENERATOR-BOUND"
	}
	text += fmt.Sprintf(", stolen %.2f", r.StolenCores)
	if r.StolenCores > noisyCores {
		text += " NOISY-HOST"
	}
	return text
}

// spellMs is the longest that a request should wait while nothing fails.
const spellMs = 40

// spellSeconds counts the seconds in which some request waited longer than that.
func (r Row) spellSeconds() (count int) {
	for _, s := range r.BySecond {
		if s.WorstMs > spellMs {
			count++
		}
	}
	return count
}

// worstSeconds returns the few with the longest waits, the worst first.
func (r Row) worstSeconds() []load.Second {
	const few = 3
	sorted := slices.SortedFunc(slices.Values(r.BySecond), func(a, b load.Second) int {
		return cmp.Compare(b.WorstMs, a.WorstMs)
	})
	return sorted[:min(few, len(sorted))]
}

// Line is the report in one line, for comparing many runs.
func (r Report) Line() string {
	var out strings.Builder
	for _, row := range r.Rows {
		fmt.Fprintf(&out, "%s p50 %s p99 %s max %s spells %d/%ds, %s, %s msg/s",
			row.Event, short(row.P50Ms), short(row.P99Ms), short(row.WorstMs),
			row.spellSeconds(), len(row.BySecond), row.doubts(), short(row.MessagesPerS))
		if row.RoutesPerS > 0 {
			fmt.Fprintf(&out, ", routes p99 %s max %s",
				short(row.RouteP99Ms), short(row.RouteWorstMs))
		}
		for _, figure := range row.Figures {
			fmt.Fprintf(&out, ", %s %s %s", figure.Name, short(figure.Value), figure.Unit)
		}
		if row.IsUnfinished {
			out.WriteString(", UNFINISHED")
		}
		out.WriteString(" | ")
	}
	fmt.Fprintf(&out, "%d wrong in %s", r.Violations, short(float64(r.Answered)))
	return out.String()
}

// Err says why the run counts as failed, if it does.
func (r Report) Err() error {
	if r.Violations == 0 {
		return nil
	}
	return fmt.Errorf("%d answers were wrong; the first: %s",
		r.Violations, cmp.Or(r.FirstViolation, "one that an event asked for"))
}
