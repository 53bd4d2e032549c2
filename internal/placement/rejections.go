package placement

import (
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// rejectionShownFor outlasts a claim's lifetime and the node's wait before it reports again.
	rejectionShownFor = 30 * time.Second
	maxRejections     = 4096
)

// rejections keeps the reason why each range's report was last rejected. Without it, a range whose
// reports are rejected would look to an operator like one that sends none. It is safe for
// concurrent use.
type rejections struct {
	mu   sync.Mutex
	last map[rangemap.RangeID]rejection
}

type rejection struct {
	why error
	at  time.Duration
}

func (r *rejections) note(id rangemap.RangeID, why error, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last == nil || len(r.last) >= maxRejections {
		// Forgetting them all is harmless, because a rejection that persists recurs within seconds.
		r.last = map[rangemap.RangeID]rejection{}
	}
	r.last[id] = rejection{why, now}
}

// LastRejection says why a report of a range was lately rejected, or is empty if none was.
func (l *Leader) LastRejection(id rangemap.RangeID) string {
	l.rejections.mu.Lock()
	defer l.rejections.mu.Unlock()
	last, found := l.rejections.last[id]
	if !found || l.now()-last.at > rejectionShownFor {
		return ""
	}
	return last.why.Error()
}
