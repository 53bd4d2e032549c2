package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// Placement is what a fault cost the routes and the leader's range map. It is measured only if
// Config.Ranges is not zero.
type Placement struct {
	// RouteWaitMs is the longest that a lookup through client.Router waited, mending included.
	RouteWaitMs float64 `json:"route_wait_ms,omitempty"`
	// ViewCompleteMs runs from the injection until the new leader's range map was fresh enough for
	// it to resume balancing.
	ViewCompleteMs float64 `json:"view_complete_ms,omitempty"`
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// awaitCompleteRangeMap waits until the new leader's range map is complete, and records in f when
// it became so. It also waits until the victim of the previous fault has loaded its routes.
// Otherwise the next fault could find two members that have just started, instead of one.
func (t trial) awaitCompleteRangeMap(ctx context.Context, f *Fault, victim *cluster.Node) error {
	if t.routes == nil {
		return nil
	}
	return cluster.Await(ctx, func() error {
		leader, _, err := t.Leader(ctx, victim)
		if err != nil {
			return err
		}
		var takeover admin.Takeover
		if err := t.Group.Get(ctx, leader, "/api/takeover", &takeover); err != nil {
			return err
		}
		if !takeover.Complete {
			return fmt.Errorf("%d of %d ranges are fresh", takeover.FreshRanges, takeover.Ranges)
		}
		completeMs := milliseconds(max(time.Since(f.At)-takeover.CompleteFor, 0))
		f.ViewCompleteMs = cmp.Or(f.ViewCompleteMs, completeMs)
		if takeover.Warming > 0 {
			return errors.New("a member is still loading its routes")
		}
		return nil
	})
}

// awaitRoutes waits for the lookups that were made during a fault, and notes the longest.
func (t trial) awaitRoutes(ctx context.Context, f *Fault) error {
	if t.routes == nil {
		return nil
	}
	return cluster.Await(ctx, func() error {
		wait, allAnswered := t.routes.longest(f.At.Add(-lookupEvery), f.EndedAt)
		if !allAnswered {
			return fmt.Errorf("a route has been awaited for %v", wait)
		}
		f.RouteWaitMs = milliseconds(wait)
		return nil
	})
}

// include keeps the worst of each figure.
func (p *Placement) include(other Placement) {
	p.RouteWaitMs = max(p.RouteWaitMs, other.RouteWaitMs)
	p.ViewCompleteMs = max(p.ViewCompleteMs, other.ViewCompleteMs)
}

// columns are two cells of the report's table.
func (p Placement) columns() string {
	cell := func(ms float64) string {
		if ms == 0 {
			return "-"
		}
		return fmt.Sprintf("%.0f ms", ms)
	}
	return cell(p.RouteWaitMs) + "\t" + cell(p.ViewCompleteMs)
}
