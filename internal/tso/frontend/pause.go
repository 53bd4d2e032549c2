package frontend

// A frontend that has been frozen, or has lost its cores, wakes to a long queue. That says nothing
// of its capacity, so the pacer must not see it. It would lengthen the stall by an interval that no
// load calls for.

import (
	"time"

	"github.com/ledgerline/meridian/client/batch"
)

const (
	// leastPause is twice the tick of Linux's scheduler, for which a loop that only shares its core
	// may have to wait.
	leastPause = 8 * time.Millisecond
	// A request that has waited for staleAfter is dropped, since its gateway has asked again.
	staleAfter = batch.MaxRetryGap
)

// pauseWatch tells the queue that a loop's pause has left from one that the load has made.
type pauseWatch struct {
	// readAt is when the loop last read a burst, and resumedAt when its last pause ended.
	readAt, resumedAt time.Duration
	// isLone says that no earlier pause's queue was left at that one. isHiding is the last result
	// of sawPause.
	isLone, isHiding bool
}

// sawPause takes how long a burst has waited, and says whether it has waited through a lone pause.
// A loop that pauses again before it has worked that queue off is short of processor time, and the
// pacer must see that like any other overload.
func (w *pauseWatch) sawPause(now, waited time.Duration) bool {
	if min(waited, now-w.readAt) > leastPause {
		w.isLone = now-waited >= w.resumedAt
		w.resumedAt = now
	}
	w.readAt = now
	w.isHiding = w.isLone && waited > 0 && now-waited < w.resumedAt
	return w.isHiding
}
