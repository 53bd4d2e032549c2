package torture

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
)

// Report is the outcome of a run.
type Report struct {
	Seed       uint64  `json:"seed"`
	Seconds    float64 `json:"seconds"`
	Faults     int     `json:"faults"`
	Operations int     `json:"operations"`
	Violations int     `json:"violations"`
	// Problems describes the first few violations of each promise.
	Problems   []string       `json:"problems,omitempty"`
	History    string         `json:"history"` // the file's path
	ByFault    map[string]int `json:"by_fault"`
	ByWorkload map[string]int `json:"by_workload"`
	Changes    map[string]int `json:"range_changes,omitempty"` // as the storage nodes reported them
	// Reached counts the rare states that the faults led to, and the ways in which they were drawn.
	Reached map[string]int `json:"reached"`
	// Verdicts counts the verdicts of `status` that were compared with the facts.
	Verdicts map[string]int `json:"verdicts_checked"`
	Usage    []Sample       `json:"usage"`
}

func (r Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	roles := []cluster.Role{cluster.Member, cluster.Relay, cluster.Store}
	fmt.Fprintln(table, "until\t"+
		"member MB\tdisk MB\tfiles\t"+
		"relay MB\tdisk MB\tfiles\t"+
		"storage node MB\tdisk MB\tfiles\t")
	for _, sample := range r.Usage {
		fmt.Fprintf(table, "%d s\t", sample.UntilSeconds)
		for _, role := range roles {
			peak := sample.Peak[role]
			fmt.Fprintf(table, "%d\t%.1f\t%d\t",
				peak.MemoryBytes/1e6, float64(peak.DiskBytes)/1e6, peak.OpenFiles)
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	fmt.Fprintf(&text, "\nfaults: %s\noperations: %s\n", counts(r.ByFault), counts(r.ByWorkload))
	if len(r.Changes) > 0 {
		fmt.Fprintf(&text, "range changes: %s\n", counts(r.Changes))
	}
	if len(r.Verdicts) > 0 {
		fmt.Fprintf(&text, "verdicts checked: %s\n", counts(r.Verdicts))
	}
	if len(r.Reached) > 0 {
		fmt.Fprintln(&text, "reached:")
	}
	for _, state := range slices.Sorted(maps.Keys(r.Reached)) {
		fmt.Fprintf(&text, "%6d %s\n", r.Reached[state], state)
	}
	fmt.Fprintf(&text, "history: %s\n\n", r.History)
	for _, problem := range r.Problems {
		fmt.Fprintln(&text, problem)
	}
	fmt.Fprintf(&text, "seed %d: %d faults and %d operations in %.0f s, with %d violations\n",
		r.Seed, r.Faults, r.Operations, r.Seconds, r.Violations)
	return text.String()
}

func counts(byName map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		parts = append(parts, fmt.Sprintf("%d %s", byName[name], name))
	}
	return strings.Join(parts, ", ")
}

const samplesPerRun = 12

// Sample is the most that any one node of each role used during one part of a run. A leak shows as
// a column that keeps rising.
type Sample struct {
	UntilSeconds int                            `json:"until_seconds"`
	Peak         map[cluster.Role]cluster.Usage `json:"peak"`
}

func (r *run) sampleUsage(ctx context.Context) {
	part := max(r.Duration/samplesPerRun, time.Second)
	for until := part; ; until += part {
		peak := map[cluster.Role]cluster.Usage{}
		for r.history.Now() < until {
			if !machine.Sleep(ctx, part/10) {
				return
			}
			for _, n := range r.cluster.Nodes() {
				now := n.Usage()
				most := peak[n.Role]
				peak[n.Role] = cluster.Usage{
					MemoryBytes: max(most.MemoryBytes, now.MemoryBytes),
					DiskBytes:   max(most.DiskBytes, now.DiskBytes),
					OpenFiles:   max(most.OpenFiles, now.OpenFiles),
				}
			}
		}
		r.mu.Lock()
		r.report.Usage = append(r.report.Usage, Sample{
			UntilSeconds: int(until.Seconds()),
			Peak:         peak,
		})
		r.mu.Unlock()
	}
}
