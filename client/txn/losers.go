package txn

// DB.Update knows which tries belong together. An application that runs Begin and Commit in a loop
// of its own does not say so. Its transaction counts as the next try of one that has just lost with
// the same keys. A wrong guess only changes who goes first.

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/turn"
)

const (
	// maxLosers transactions are remembered, each until loserLife after it has lost.
	maxLosers = 4096
	loserLife = 10 * time.Second
)

// losers is the transactions that have lost a conflict, and have not been tried again yet.
type losers struct {
	// count is written under mu. While it is 0, a commit neither hashes its keys nor takes mu.
	count atomic.Int64

	mu sync.Mutex
	// byKeys is by the sum of a transaction's turn.Keys. Each list has the earliest loss first.
	byKeys map[turn.Key][]*loser
}

type loser struct {
	contender
	// since is when its caller was told of the conflict.
	since  time.Time
	expiry *time.Timer
}

func (t *Txn) sumOfKeys() (sum turn.Key) {
	for _, write := range t.writes {
		sum += turn.KeyOf(write.Key)
	}
	return sum
}

// remember returns false if there is no room.
func (l *losers) remember(t *Txn, c contender) bool {
	keys := t.sumOfKeys()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count.Load() >= maxLosers {
		return false
	}
	if l.byKeys == nil {
		l.byKeys = map[turn.Key][]*loser{}
	}
	lost := &loser{contender: c, since: time.Now()}
	lost.expiry = time.AfterFunc(loserLife, func() {
		l.take(keys, func(other *loser) bool { return other == lost })
	})
	l.byKeys[keys] = append(l.byKeys[keys], lost)
	l.count.Add(1)
	return true
}

// resume returns the contender that t seems to be a try of, or else a new one. A retry begins just
// after its loss, so of several with the same keys it takes the last that lost before it began.
func (l *losers) resume(t *Txn) contender {
	if l.count.Load() == 0 {
		return contender{}
	}
	return l.take(t.sumOfKeys(), func(lost *loser) bool { return !lost.since.After(t.began) })
}

func (l *losers) take(keys turn.Key, isWanted func(*loser) bool) contender {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, lost := range slices.Backward(l.byKeys[keys]) {
		if !isWanted(lost) {
			continue
		}
		l.byKeys[keys] = slices.Delete(l.byKeys[keys], i, i+1)
		if len(l.byKeys[keys]) == 0 {
			delete(l.byKeys, keys)
		}
		l.count.Add(-1)
		lost.expiry.Stop()
		return lost.contender
	}
	return contender{}
}
