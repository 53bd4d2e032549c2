package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// reportLag is how long the result of a move may take to be reported, after the planner has stopped
// listing the move.
const reportLag = 3 * time.Second

// moveFlags are taken by every command that asks for a move.
type moveFlags struct {
	waitFlag
	operatorFlags
}

// request asks for a move, and waits until done returns true or the range has been merged away. It
// then prints the ranges that now hold the range's keys.
func (f moveFlags) request(
	ctx context.Context,
	which rangeChoice,
	m admin.MoveRequest,
	done func(before, now admin.Range) bool,
) (err error) {
	m.Range, err = which.resolve(ctx, f.api)
	if err != nil {
		return err
	}
	var before admin.Range
	if err := f.api.Post(ctx, "/api/moves", m, &before); err != nil {
		return err
	}
	if f.NoWait {
		return present[any](f.operatorFlags, m,
			say("Accepted: `meridian explain range %d` shows its progress.", m.Range))
	}
	var after []admin.Range
	span := url.Values{"key": {before.Start.String()}, "end": {before.End.String()}}
	// idleSince is when an unbroken run of answers began that show no move, or zero.
	var idleSince time.Time
	err = f.watch(ctx, func() (string, error) {
		wasIdleSince := idleSince
		idleSince = time.Time{}
		var now admin.ExplainedRange
		err := f.api.Get(ctx, fmt.Sprint("/api/ranges/", m.Range), &now)
		isMissing := httpjson.StatusOf(err) == http.StatusNotFound
		if err != nil && !isMissing {
			return "", err
		}
		// A recovery can bring back a route from before the replica came to the node that it is to
		// leave.
		if isMissing || (!now.Epoch.Before(before.Epoch) && done(before, now.Range)) {
			after = nil
			if err := f.api.Get(ctx, "/api/ranges?"+span.Encode(), &after); err != nil {
				return "", err
			}
			// After a restore, a range is missing only until it reports. After a recovery, a route
			// from before it was split off may have its keys meanwhile.
			isUnmerged := isMissing && slices.ContainsFunc(after, func(r admin.Range) bool {
				return r.ID == m.Range || r.Epoch.Version < before.Epoch.Version
			})
			switch {
			case !covers(after, before) || isUnmerged:
				// The two halves of a split report separately.
				return "waiting for the new ranges to report", nil
			case isMissing && m.Kind != planner.Merge:
				return "", fmt.Errorf("range %d was merged into its neighbour meanwhile: "+
					"see `meridian range list`, and ask again", m.Range)
			case len(m.Key) == 0 || beginsAt(after, m.Key):
				return "", nil
			}
		}
		// Whatever a new leader calls its last steps, a move is not over while the range has both
		// the new replica and the old.
		hasBoth := m.Kind == planner.AddLearner && len(now.Replicas) > len(before.Replicas)
		if !hasBoth && !slices.ContainsFunc(now.Reasons, isUnderWay) {
			idleSince = cmp.Or(wasIdleSince, time.Now())
			if time.Since(idleSince) > reportLag {
				return "", fmt.Errorf("range %d is no longer being moved, "+
					"as after a failover or a cancel: see `meridian moves`, and ask again", m.Range)
			}
		}
		if len(now.Moves) > 0 {
			return fmt.Sprintf("range %d: %s, for %v",
				m.Range, now.Moves[0].What, now.Moves[0].Age.Truncate(time.Second)), nil
		}
		return fmt.Sprintf("range %d: %s", m.Range, sentences(now.Reasons)), nil
	})
	if err != nil {
		return err
	}
	return present(f.operatorFlags, after, printRanges)
}

// covers says whether ranges, which are in key order, reach both ends of r.
func covers(ranges []admin.Range, r admin.Range) bool {
	if len(ranges) == 0 || bytes.Compare(ranges[0].Start, r.Start) > 0 {
		return false
	}
	end := ranges[len(ranges)-1].End
	return len(end) == 0 || (len(r.End) > 0 && bytes.Compare(end, r.End) >= 0)
}

// beginsAt says whether a key is the first of one of some ranges. A range may also be split for its
// size or its load, at another key than the one that was asked for.
func beginsAt(ranges []admin.Range, key keytext.Key) bool {
	return slices.ContainsFunc(ranges, func(r admin.Range) bool {
		return bytes.Equal(r.Start, keytext.BoundAt(key))
	})
}

// isUnderWay says whether a reason shows that a requested move may still be going on. After a
// failover, the range is first unreported, and then the new planner adopts the move.
func isUnderWay(r admin.Reason) bool {
	return r.Cause == planner.Requested || r.Cause == planner.Adopted ||
		r.Cause == planner.Unreported
}

func boundsChanged(before, now admin.Range) bool { return now.Epoch.Version > before.Epoch.Version }

type rangeSplitCmd struct {
	ID  rangemap.RangeID `arg:"" optional:"" name:"range" help:"The range's ID. Without --key, it is split in half."`
	Key *keytext.Key     `placeholder:"KEY" help:"The first key of the new range: ${key_syntax}."`
	moveFlags
}

func (c rangeSplitCmd) Run(ctx context.Context) error {
	which := rangeChoice{ID: c.ID}
	m := admin.MoveRequest{Kind: planner.Split}
	if c.Key != nil {
		m.Key = *c.Key
		if len(m.Key) == 0 {
			return cmdline.BadInput(
				fmt.Errorf("--key is empty: give the first key of the new range"))
		}
	}
	if c.ID == 0 {
		which.Key = c.Key
	}
	return c.request(ctx, which, m, boundsChanged)
}

type rangeMergeCmd struct {
	rangeChoice
	Into rangemap.RangeID `placeholder:"ID" help:"The neighbour (default: the range after it)."`
	moveFlags
}

func (c rangeMergeCmd) Run(ctx context.Context) error {
	// A merge is done when the range is gone, and not before.
	return c.request(ctx, c.rangeChoice, admin.MoveRequest{Kind: planner.Merge, Into: c.Into},
		func(_, _ admin.Range) bool { return false })
}

type rangeMoveCmd struct {
	rangeChoice
	From rangemap.NodeID `required:"" placeholder:"ID" help:"The node that loses the replica."`
	To   rangemap.NodeID `placeholder:"ID" help:"The node that gets it (default: the planner's choice)."`
	moveFlags
}

func (c rangeMoveCmd) Run(ctx context.Context) error {
	return c.request(ctx, c.rangeChoice,
		admin.MoveRequest{Kind: planner.AddLearner, From: c.From, To: c.To},
		func(_, now admin.Range) bool {
			_, stays := now.On(c.From)
			to, hasCome := now.On(c.To)
			return !stays && (c.To == 0 || (hasCome && !to.Learner))
		})
}

type rangeTransferCmd struct {
	rangeChoice
	To rangemap.NodeID `required:"" placeholder:"ID" help:"A node that has a replica."`
	moveFlags
}

func (c rangeTransferCmd) Run(ctx context.Context) error {
	return c.request(ctx, c.rangeChoice, admin.MoveRequest{Kind: planner.Transfer, To: c.To},
		func(before, now admin.Range) bool {
			// A recovery can bring back a route of the same epoch, from when that node last led.
			return now.Leader == c.To && now.Term >= before.Term
		})
}

type rangeCancelCmd struct {
	rangeChoice
	operatorFlags
}

func (c rangeCancelCmd) Run(ctx context.Context) error {
	id, err := c.resolve(ctx, c.api)
	if err != nil {
		return err
	}
	return act(ctx, c.operatorFlags, fmt.Sprintf("/api/ranges/%d/cancel", id), nil,
		say("The move of range %d is cancelled.", id))
}
