package kvapi

// A reader need not wait for a live lock, since it can make the transaction commit above its own
// snapshot. But a commit timestamp is a round trip old when it arrives, so frequent readers would
// have every one refused. After a few refusals, readers therefore wait for that transaction.
//
// Waiting is always safe. So this is kept only in the leader's memory.

import (
	"sync"
	"time"
)

const (
	// refusalsBeforeWait spares readers the wait for a writer that was merely unlucky once.
	refusalsBeforeWait = 2
	// rightOfWay is the time for a writer to send its next commit. If it has died, readers wait no
	// longer than its lock would have lived.
	rightOfWay = 3 * time.Second
	// maxOutrun transactions are remembered.
	maxOutrun = 4096
)

// outrunCommits has the transactions whose commit timestamps readers have made too old.
type outrunCommits struct {
	mu        sync.Mutex
	byStartTS map[uint64]outrunCommit
}

type outrunCommit struct {
	refusals int
	until    time.Duration
}

func (o *outrunCommits) note(startTS uint64, now time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	noted := outrunCommit{o.byStartTS[startTS].refusals + 1, now + rightOfWay}
	if o.byStartTS == nil || len(o.byStartTS) >= maxOutrun {
		o.byStartTS = map[uint64]outrunCommit{} // Whoever still tries is soon noted again.
	}
	o.byStartTS[startTS] = noted
}

func (o *outrunCommits) hasRightOfWay(startTS uint64, now time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	c := o.byStartTS[startTS]
	return c.refusals >= refusalsBeforeWait && now < c.until
}
