package everything

import (
	"cmp"
	"fmt"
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

// String is the report for people, in two or three lines for each event.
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
	fmt.Fprintf(&out, "%s cores, %d MiB, %d fds; own lag %s+%s", strings.Join(cores, "+"),
		most.MemoryBytes>>20, most.OpenFiles, short(r.LagP99Ms), short(r.ReadLagP99Ms))
	if r.IsGeneratorBound() {
		out.WriteString(" GENERATOR-BOUND")
	}
	return out.String() + "\n"
}

// Err says why the run counts as failed, if it does.
func (r Report) Err() error {
	if r.Violations == 0 {
		return nil
	}
	return fmt.Errorf("%d answers were wrong; the first: %s",
		r.Violations, cmp.Or(r.FirstViolation, "a route that an event looked up"))
}
