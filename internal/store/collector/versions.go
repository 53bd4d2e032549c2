package collector

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/nodekit/locksearch"
)

// retryInterval is how soon a range is tried again, and how soon a newly led one is noticed.
const retryInterval = 10 * time.Second

// removal removes old versions from the ranges that this node leads.
type removal struct {
	Config
	cleared *clearedPoint
	// known has the node's replicas as of the last pass, in the order of their keys. It is not
	// stored, so after a restart each range is read in full once.
	known []progress
	// emptied is like known, but for the dropping of old values.
	emptied []progress
	// keepFrom is that of the last pass.
	keepFrom mvcc.KeepFrom
}

// progress says that a span of keys has no garbage below the safe point collectedAt. That stays
// true through splits and elections, since the removals went through the range's log.
type progress struct {
	Replica
	collectedAt uint64
}

func (c *removal) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.cleared.moved:
		case <-time.After(retryInterval):
		}
		if err := c.dropOldValues(ctx); err != nil {
			slog.Debug("old values were left for the next time", "node", c.Node, "why", err)
		}
		safePoint := c.cleared.Load()
		if safePoint == 0 {
			continue
		}
		if mvcc.KeepFrom(c.cleared.keepFrom.Load()).Limit(safePoint) < safePoint {
			// A quick search ends before the other nodes have reported on their own locks. Without
			// this wait, outcomes would be written only to be removed seconds later.
			machine.Sleep(ctx, 3*locksearch.Interval)
		}
		// PD takes any safe point, and one in the future would block every transaction for good.
		if err := c.Issued.Check(ctx, safePoint); err != nil {
			slog.Warn("the GC safe point was not applied", "node", c.Node, "why", err)
		} else if replicas, err := c.Replicas(ctx); err == nil {
			c.known = inherit(c.known, replicas)
			c.pass(ctx, safePoint)
		}
	}
}

// inherit gives each replica the progress of the known span that contains it, if one does.
func inherit(known []progress, replicas []Replica) []progress {
	next := make([]progress, len(replicas))
	for i, r := range replicas {
		next[i].Replica = r
		startsAfter := func(j int) bool { return bytes.Compare(known[j].Start, r.Start) > 0 }
		if j := sort.Search(len(known), startsAfter) - 1; j >= 0 && endsBy(r.End, known[j].End) {
			next[i].collectedAt = known[j].collectedAt
		}
	}
	slices.SortFunc(next, func(a, b progress) int { return bytes.Compare(a.Start, b.Start) })
	return next
}

// endsBy compares the ends of two spans. An empty one is the end of all keys.
func endsBy(end, limit []byte) bool {
	return len(limit) == 0 || (len(end) > 0 && bytes.Compare(end, limit) <= 0)
}

// pass collects in each range that is behind the safe point. Those that must be read in full come
// last, since after a restart they can take hours. They make way for the next safe point, but only
// once they have had half of the pass's time, so that neither kind starves.
func (c *removal) pass(ctx context.Context, safePoint uint64) {
	if keepFrom := mvcc.KeepFrom(c.cleared.keepFrom.Load()); keepFrom != c.keepFrom {
		c.keepFrom = keepFrom
		for i := range c.known { // Any range may have outcomes that need no longer be kept.
			c.known[i].collectedAt = min(c.known[i].collectedAt, safePoint-1)
		}
	}
	var due []*progress
	for i := range c.known {
		if p := &c.known[i]; p.Route != nil && p.collectedAt < safePoint {
			due = append(due, p)
		}
	}
	slices.SortStableFunc(due, func(a, b *progress) int {
		return cmp.Compare(b.collectedAt, a.collectedAt)
	})
	began := c.Now()
	var spentOnRecent time.Duration
	for _, p := range due {
		isReadInFull := p.collectedAt == 0
		isOvertaken := c.cleared.Load() > safePoint && c.Now()-began > 2*spentOnRecent
		if ctx.Err() != nil || (isReadInFull && isOvertaken) {
			return
		}
		if err := c.collect(ctx, p, safePoint); err != nil {
			slog.Debug("old versions were left for the next time", "node", c.Node, "why", err)
		} else {
			p.collectedAt = safePoint
		}
		if !isReadInFull {
			spentOnRecent = c.Now() - began
		}
	}
}

// collect searches a linearizable snapshot. A replica that is behind could lack some garbage, which
// no later pass would look for.
func (c *removal) collect(ctx context.Context, p *progress, safePoint uint64) error {
	read := func(data pebble.Reader, r mvcc.Range) error {
		work := c.beginWork()
		defer work.rest(ctx)
		return kvapi.CollectSpan(ctx, c.Ranges, data, mvcc.GarbageSearch{
			Range: r, Since: p.collectedAt, SafePoint: safePoint, KeepFrom: c.keepFrom,
			Rest: func() { work.rest(ctx) },
		})
	}
	return c.Read(kvapi.WithRequestTime(ctx, safePoint), p.Route, read)
}

// dropOldValues keeps the disk from filling while the search for locks is stalled. It goes on past
// a range that fails, since that may be the one which stalls the search.
func (c *removal) dropOldValues(ctx context.Context) error {
	safePoint := c.cleared.stalled.Load()
	if safePoint == 0 {
		c.emptied = nil
		return nil
	}
	replicas, err := c.Replicas(ctx)
	if err := cmp.Or(err, c.Issued.Check(ctx, safePoint)); err != nil {
		return err
	}
	c.emptied = inherit(c.emptied, replicas)
	collected := inherit(c.known, replicas)
	for i, p := range c.emptied {
		if p.Route == nil || p.collectedAt >= safePoint || c.cleared.stalled.Load() == 0 {
			continue
		}
		drop := func(data pebble.Reader, r mvcc.Range) error {
			work := c.beginWork()
			defer work.rest(ctx)
			return kvapi.DropOldValues(ctx, c.Ranges, p.Route, data, mvcc.GarbageSearch{
				Range: r, Since: max(p.collectedAt, collected[i].collectedAt), SafePoint: safePoint,
				Rest: func() { work.rest(ctx) },
			})
		}
		if failure := c.Read(kvapi.WithRequestTime(ctx, safePoint), p.Route, drop); failure != nil {
			err = failure
		} else {
			c.emptied[i].collectedAt = safePoint
		}
	}
	return err
}
