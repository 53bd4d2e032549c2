package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/seats"
)

type explainCmd struct {
	Cluster explainClusterCmd `cmd:"" default:"withargs" help:"Say what the planner is doing, or waiting for. The default."`
	Range   explainRangeCmd   `cmd:"" help:"Say why a range is where it is, or why it does not move."`
	Node    explainNodeCmd    `cmd:"" help:"Say what moves to or from a node, or why nothing does."`
}

func (explainCmd) Help() string {
	return `The planner records a reason for each decision that it makes, and these commands print it.

    meridian explain
    meridian explain range --key account/1042
    meridian explain node 4`
}

type explainClusterCmd struct{ operatorFlags }

func (c explainClusterCmd) Run(ctx context.Context) error {
	return show(ctx, c.operatorFlags, "/api/explain", func(e admin.ExplainedCluster) {
		fmt.Printf("Moving: %s.\n\nWhy:\n", activity(e.Progress))
		for _, reason := range e.Reasons {
			if reason.Ranges == 0 {
				fmt.Printf("  %s\n", reason.Text)
			} else {
				fmt.Printf("  %s, such as %d: %s\n",
					words.Count(reason.Ranges, "range"), reason.Example, reason.Text)
			}
		}
	})
}

type explainRangeCmd struct {
	rangeChoice
	operatorFlags
}

func (c explainRangeCmd) Run(ctx context.Context) error {
	id, err := c.resolve(ctx, c.api)
	if err != nil {
		return err
	}
	return show(ctx, c.operatorFlags, fmt.Sprint("/api/ranges/", id), func(r admin.ExplainedRange) {
		fmt.Printf("Range %d holds %s: %s, under rule %q, at epoch %v.\n",
			r.ID, keytext.Span(r.Start, r.End), words.Size(r.Bytes), r.Rule, r.Epoch)
		fmt.Println(availabilitySentences[r.Availability])
		fmt.Printf("At its last report it read %s and wrote %s a second.\n\n",
			words.Count(int(r.Load.ReadKeys), "key"), words.Count(int(r.Load.WriteKeys), "key"))
		t := newTable("NODE", "ADDRESS", "LABELS", "NODE STATE", "REPLICA")
		for _, replica := range r.Replicas {
			state := replicaState(replica)
			home := r.Homes[replica.Node]
			if replica.Node == r.Leader {
				state = "leads"
			}
			if r.Availability != availability.Served {
				state += ", at its last report"
			}
			t.row(replica.Node, home.Addr, labelList(home.Labels), home.State, state)
		}
		t.Flush()
		printExplanation(r.Explanation)
		if r.Rejection != "" {
			fmt.Printf("\nA recent report of this range was rejected: %s\n", r.Rejection)
		}
	})
}

var availabilitySentences = map[availability.Availability]string{
	availability.Served: "It is served: a majority of its replicas has recently followed " +
		"its leader.",
	availability.Unavailable: "It cannot be read or written: no replica can gather a majority.",
	availability.Unknown:     "It is not known whether it is served.",
}

type explainNodeCmd struct {
	ID rangemap.NodeID `arg:"" name:"node" help:"The node's ID."`
	operatorFlags
}

func (c explainNodeCmd) Run(ctx context.Context) error {
	return show(ctx, c.operatorFlags, fmt.Sprint("/api/nodes/", c.ID), func(n admin.ExplainedNode) {
		printNodes([]admin.Node{n.Node})
		if len(n.WaitsFor) > 0 {
			fmt.Printf("\nIt waits for %s to verify its disk: see `meridian status`.\n",
				words.List("node", n.WaitsFor))
		}
		if len(n.Unheard) > 0 {
			fmt.Printf("\nIt does not hear %s.\n", words.List("node", n.Unheard))
		}
		if len(n.Notaries) > 0 {
			fmt.Printf("\nIts notaries: %s.\n", nameNotaries(n.Notaries))
		}
		if len(n.NextNotaries) > 0 {
			fmt.Printf("It is changing to: %s.\n", nameNotaries(n.NextNotaries))
		}
		if !n.MaintenanceUntil.IsZero() {
			fmt.Println("\nIts maintenance ends at",
				n.MaintenanceUntil.Local().Format(time.DateTime))
		}
		printExplanation(n.Explanation)
	})
}

func nameNotaries(notaries seats.Seats) string {
	var parts []string
	if nodes := notaries.Nodes(); len(nodes) > 0 {
		parts = append(parts, words.List("node", nodes))
	}
	if notaries.Has(seats.Log) {
		parts = append(parts, "the coordinator")
	}
	return strings.Join(parts, ", and ")
}

func printExplanation(e admin.Explanation) {
	if len(e.Reasons) > 0 {
		fmt.Println("\nWhy:")
	}
	for _, reason := range e.Reasons {
		fmt.Printf("  %s\n", reason.Text)
	}
	if len(e.Refusals) > 0 {
		fmt.Println("\nNodes that cannot take it:")
	}
	for _, id := range slices.Sorted(maps.Keys(e.Refusals)) {
		fmt.Printf("  %d: %s\n", id, e.Refusals[id].Text)
	}
	printMoves("In flight", e.Moves)
}

func sentences(reasons []admin.Reason) string {
	var texts []string
	for _, reason := range reasons {
		texts = append(texts, reason.Text)
	}
	return strings.Join(texts, "; ")
}

// shownMoves is how many moves in flight, and how many recent ones, are listed for people. The JSON
// output has all of them.
const shownMoves = 15

type movesCmd struct{ operatorFlags }

func (c movesCmd) Run(ctx context.Context) error {
	return show(ctx, c.operatorFlags, "/api/moves", func(m admin.Moves) {
		fmt.Printf("Moving: %s.\n", activity(m.Progress))
		printMoves("In flight, oldest first", m.InFlight[:min(len(m.InFlight), shownMoves)])
		printMoves("Recent decisions, newest first", m.Recent[:min(len(m.Recent), shownMoves)])
	})
}

func printMoves(title string, moves []admin.Move) {
	if len(moves) == 0 {
		return
	}
	fmt.Printf("\n%s:\n", title)
	t := newTable("RANGE", "WHAT", "BEGAN", "WHY")
	for _, m := range moves {
		t.row(m.Range, m.What, ago(m.Age), m.Reason.Text)
	}
	t.Flush()
}
