package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/atlas"
)

type rangeCmd struct {
	List     rangeListCmd     `cmd:"" default:"withargs" help:"List ranges, in order of keys."`
	Show     explainRangeCmd  `cmd:"" help:"Show one range, by ID or by key."`
	Hot      rangeHotCmd      `cmd:"" help:"List the busiest ranges."`
	Split    rangeSplitCmd    `cmd:"" help:"Split a range, at a key or in half."`
	Merge    rangeMergeCmd    `cmd:"" help:"Merge a range into a neighbour."`
	Move     rangeMoveCmd     `cmd:"" help:"Move a replica to another node."`
	Transfer rangeTransferCmd `cmd:"" help:"Have another replica lead."`
	Cancel   rangeCancelCmd   `cmd:"" help:"Call a range's move off."`
}

func (rangeCmd) Help() string {
	return `A KEY is ` + admin.KeySyntax + `. Moves by hand pass the same safety checks and budgets as the planner's own, and work during a pause.

    meridian range list --node 4 --state short
    meridian range show --key account/1042
    meridian range split --key account/5000
    meridian range move 17 --from 4 --to 7`
}

type rangeFilter struct {
	Node  atlas.NodeID `placeholder:"ID" help:"Only ranges with a replica on this node."`
	Limit int          `default:"20" help:"How many to list."`
}

func (f rangeFilter) query() url.Values {
	return url.Values{"node": {fmt.Sprint(f.Node)}, "limit": {fmt.Sprint(f.Limit)}}
}

type rangeListCmd struct {
	Key   admin.Key `placeholder:"KEY" help:"Start with the range of this key: ${key_syntax}."`
	State string    `placeholder:"STATE" help:"Only ranges that are no-majority, short, rack-bound, unreported, copying, behind or draining."`
	rangeFilter
	operatorFlags
}

func (c rangeListCmd) Run(ctx context.Context) error {
	query := c.query()
	query.Set("key", c.Key.String())
	query.Set("state", c.State)
	return show(ctx, c.operatorFlags, "/api/ranges?"+query.Encode(), func(ranges []admin.Range) {
		printRanges(ranges)
		if len(ranges) == c.Limit && len(ranges[c.Limit-1].End) > 0 {
			fmt.Fprintf(os.Stderr, "For more, raise --limit or go on with --key '%s'\n", ranges[c.Limit-1].End)
		}
	})
}

type rangeHotCmd struct {
	rangeFilter
	operatorFlags
}

func (c rangeHotCmd) Run(ctx context.Context) error {
	return show(ctx, c.operatorFlags, "/api/hot?"+c.query().Encode(), printRanges)
}

func printRanges(ranges []admin.Range) {
	if len(ranges) == 0 {
		fmt.Println("No range matches.")
		return
	}
	t := newTable("RANGE", "KEYS", "SIZE", "LEADER", "NODES", "READS/S", "WRITES/S")
	defer t.Flush()
	for _, r := range ranges {
		var nodes []string
		for _, replica := range r.Replicas {
			if nodes = append(nodes, fmt.Sprint(replica.Node)); replicaState(replica) != "ok" {
				nodes[len(nodes)-1] += "(" + replicaState(replica) + ")"
			}
		}
		t.row(r.ID, admin.Span(r.Start, r.End), admin.Size(r.Bytes), r.Leader, strings.Join(nodes, ","), r.Load.ReadKeys, r.Load.WriteKeys)
	}
}

func replicaState(r atlas.Replica) string {
	switch {
	case r.Down():
		return "down"
	case r.Learner:
		return "copying"
	case r.Pending:
		return "behind"
	}
	return "ok"
}

// rangeChoice names a range by its ID, or by a key in it.
type rangeChoice struct {
	ID  atlas.RangeID `arg:"" optional:"" name:"range" help:"The range's ID."`
	Key *admin.Key    `placeholder:"KEY" help:"Or a key in the range: ${key_syntax}."`
}

func (c rangeChoice) resolve(ctx context.Context, api *admin.Client) (atlas.RangeID, error) {
	if c.ID != 0 && c.Key == nil {
		return c.ID, nil
	} else if c.ID != 0 || c.Key == nil {
		return 0, BadInput(errors.New("give either a range's ID or --key: see `meridian range list`"))
	}
	var ranges []admin.Range
	query := url.Values{"key": {c.Key.String()}, "end": {append(*c.Key, 0).String()}}
	if err := api.Get(ctx, "/api/ranges?"+query.Encode(), &ranges); err != nil {
		return 0, err
	}
	if len(ranges) == 0 {
		return 0, Unavailable(fmt.Errorf("no range is known for the key %q: see `meridian status`", c.Key))
	}
	return ranges[0].ID, nil
}
