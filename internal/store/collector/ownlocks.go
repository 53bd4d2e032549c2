package collector

import (
	"context"
	"log/slog"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// ownLocks finds which outcomes this node would need if one of its replicas survived alone. So it
// looks at followers too, unlike the search that clears a safe point.
type ownLocks struct {
	// needsFrom is as in protocol.LockReport.
	needsFrom uint64
	// retryAt is when to look again, after an old lock was found.
	retryAt time.Duration
}

// search raises needsFrom towards a safe point, and says whether it has looked.
func (o *ownLocks) search(ctx context.Context, c *Config, safePoint uint64) bool {
	// A replica that is behind may still be sent old locks.
	if o.needsFrom >= safePoint || c.Now() < o.retryAt || c.CheckCurrent(ctx) != nil {
		return false
	}
	work := c.beginWork()
	entries := 0
	goOn := func() bool {
		entries++
		if entries%mvcc.EntriesPerRest == 0 {
			work.rest(ctx)
		}
		return ctx.Err() == nil
	}
	oldest := safePoint
	_, isComplete, err := mvcc.SearchLocks(c.Disk, goOn, func(_ []byte, lock *kvrpcpb.LockInfo) {
		oldest = min(oldest, lock.LockVersion)
	})
	if err != nil {
		slog.Warn("the disk could not be searched for old locks", "node", c.Node, "why", err)
	} else if isComplete {
		o.needsFrom = oldest
	}
	if o.needsFrom < safePoint {
		o.retryAt = c.Now() + retryInterval
	}
	return true
}
