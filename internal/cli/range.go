package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

type rangeCmd struct {
	List     rangeListCmd     `cmd:"" default:"withargs" help:"List ranges, in order of keys."`
	Show     explainRangeCmd  `cmd:"" help:"Show one range, by ID or by key."`
	Hot      rangeHotCmd      `cmd:"" help:"List the busiest ranges."`
	Split    rangeSplitCmd    `cmd:"" help:"Split a range, at a key or in half."`
	Spread   rangeSpreadCmd   `cmd:"" help:"Split a span of keys ahead of its load, and keep its ranges evenly spread."`
	Spreads  rangeSpreadsCmd  `cmd:"" help:"List the spans that are kept spread."`
	Unspread rangeUnspreadCmd `cmd:"" help:"Stop keeping a span spread."`
	Merge    rangeMergeCmd    `cmd:"" help:"Merge a range into a neighbour."`
	Move     rangeMoveCmd     `cmd:"" help:"Move a replica to another node."`
	Transfer rangeTransferCmd `cmd:"" help:"Transfer a range's leadership to another of its replicas."`
	Cancel   rangeCancelCmd   `cmd:"" help:"Cancel a range's move."`
	Purge    rangePurgeCmd    `cmd:"" help:"Forget a false route, so that the true ranges' reports are accepted again."`
	Recover  rangeRecoverCmd  `cmd:"" help:"Rebuild ranges that have lost a majority of their disks."`
}

func (rangeCmd) Help() string {
	return `A KEY is ` + keytext.Syntax + `.

A move that you ask for passes the same safety checks and copy budgets as the planner's own moves.
It also works while planning is paused.

    meridian range list --node 4 --state short
    meridian range show --key account/1042
    meridian range split --key account/5000
    meridian range move 17 --from 4 --to 7`
}

type rangeFilter struct {
	Node  rangemap.NodeID `placeholder:"ID" help:"Only ranges with a replica on this node."`
	Limit int             `default:"20" help:"How many to list."`
}

func (f rangeFilter) query() url.Values {
	return url.Values{"node": {fmt.Sprint(f.Node)}, "limit": {fmt.Sprint(f.Limit)}}
}

type rangeListCmd struct {
	Key   keytext.Key `placeholder:"KEY" help:"Start with the range of this key: ${key_syntax}."`
	State string      `placeholder:"STATE" help:"Only ranges that are served, unavailable (or no-majority), unknown, short (of a healthy replica), rack-bound (one rack's loss could stop them), unreported (to this leader), copying, behind or draining."`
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
			fmt.Fprintf(os.Stderr, "For more, raise --limit or go on with --key '%s'\n",
				ranges[c.Limit-1].End)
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
			nodes = append(nodes, fmt.Sprint(replica.Node))
			if replicaState(replica) != "ok" {
				nodes[len(nodes)-1] += "(" + replicaState(replica) + ")"
			}
		}
		ifCurrent := func(value any) any {
			if r.IsOutdated {
				return "unknown"
			}
			return value
		}
		t.row(r.ID, keytext.Span(r.Start, r.End), words.Size(r.Bytes), ifCurrent(r.Leader),
			strings.Join(nodes, ","), ifCurrent(r.Load.ReadKeys), ifCurrent(r.Load.WriteKeys))
	}
}

func replicaState(r rangemap.Replica) string {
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
	ID  rangemap.RangeID `arg:"" optional:"" name:"range" help:"The range's ID."`
	Key *keytext.Key     `placeholder:"KEY" help:"Or a key in the range: ${key_syntax}."`
}

func (c rangeChoice) resolve(
	ctx context.Context, api *adminclient.Client,
) (rangemap.RangeID, error) {
	if c.ID != 0 && c.Key == nil {
		return c.ID, nil
	} else if c.ID != 0 || c.Key == nil {
		return 0, cmdline.BadInput(
			errors.New("give either a range's ID or --key: see `meridian range list`"))
	}
	var ranges []admin.Range
	query := url.Values{"key": {c.Key.String()}, "end": {append(*c.Key, 0).String()}}
	if err := api.Get(ctx, "/api/ranges?"+query.Encode(), &ranges); err != nil {
		return 0, err
	}
	if len(ranges) == 0 {
		return 0, cmdline.Unavailable(fmt.Errorf(
			"no range is known for the key %q: see `meridian status`", c.Key))
	}
	return ranges[0].ID, nil
}
