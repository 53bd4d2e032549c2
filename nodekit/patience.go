package nodekit

// A call that reads a whole range may never be answered: Raft drops the reads of a leader that has
// been deposed. So it needs a deadline. But no deadline suits every engine and size of range, and
// one that is too short is too short at each retry. So a range that overruns gets twice as long.

import (
	"context"
	"log/slog"

	"github.com/ledgerline/meridian/nodekit/coord"
)

// firstPatience is the time for such a call until its range has overrun it, which is 10 s.
const firstPatience = 5 * coord.CallTimeout

// scan makes such a call to the engine, and must be called without the lock.
func (t *tracker) scan(ctx context.Context, r Range, call func(context.Context)) {
	patience := firstPatience
	t.do(func() {
		if told := t.notes[r.ID]; told != nil {
			patience = max(patience, told.patience)
		}
	})
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	call(limited)
	if limited.Err() == nil || ctx.Err() != nil {
		return
	}
	slog.Warn("the engine has not read a range in time, and will be asked again",
		"node", t.node.id, "range", r.ID, "after", patience)
	t.do(func() {
		// More time would not have helped a leader without a majority.
		hasServed := t.Leads(r.ID) && t.current.Serves && t.current.Term == r.Term
		if told := t.notes[r.ID]; told != nil && hasServed {
			told.patience = 2 * patience
		}
	})
}

// timedCollector gives each search of a range its deadline.
type timedCollector struct {
	Collector
	tracker *tracker
}

func (c timedCollector) OldLock(
	ctx context.Context, r Range, below uint64, resolve bool,
) (lock *Lock, err error) {
	c.tracker.scan(ctx, r, func(ctx context.Context) {
		lock, err = c.Collector.OldLock(ctx, r, below, resolve)
	})
	return lock, err
}
