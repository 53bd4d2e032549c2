package client

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// A node is failing once it has lost minLostCalls in a row, over fastlane.MinFailingTime.
	minLostCalls = 3
	// A streak ends when the gateway has lost no call to its node for streakGap, since it then no
	// longer needs that node, or knows too little of it.
	streakGap = 10 * time.Second
	// maxStreaks is the number of nodes in the largest cluster.
	maxStreaks = 1024
)

// NoteCall tells the cluster's operators whether a storage node has answered a call. A refusal is
// an answer. While a node that is up answers none of a gateway's calls, `meridian status` names
// both. Package txn calls it, so it is only for a gateway that calls storage nodes by itself.
func (c *Client) NoteCall(node uint64, isAnswered bool) {
	if isAnswered {
		c.reporter.calls.noteAnswer(node)
	} else {
		c.reporter.calls.noteLoss(c.now(), node)
	}
}

// lostCalls has a streak for each storage node whose latest call was lost. It is safe for
// concurrent use.
type lostCalls struct {
	// hasStreaks spares an answered call the lock.
	hasStreaks atomic.Bool

	mu      sync.Mutex
	streaks map[uint64]streak
}

// streak is the calls that one node has lost in a row.
type streak struct {
	firstAt, lastAt time.Duration
	calls           uint32
}

func (l *lostCalls) noteAnswer(node uint64) {
	if !l.hasStreaks.Load() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.streaks, node)
}

func (l *lostCalls) noteLoss(now time.Duration, node uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s, isKnown := l.streaks[node]
	if !isKnown && len(l.streaks) >= maxStreaks {
		return
	}
	if !isKnown || now-s.lastAt > streakGap {
		s = streak{firstAt: now}
	}
	if l.streaks == nil {
		l.streaks = map[uint64]streak{}
	}
	l.streaks[node] = streak{firstAt: s.firstAt, lastAt: now, calls: s.calls + 1}
	l.hasStreaks.Store(true)
}

// failing forgets the streaks that have ended, and returns the longest of those worth a report.
func (l *lostCalls) failing(now time.Duration) (nodes []fastlane.FailingNode) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for node, s := range l.streaks {
		failing := fastlane.FailingNode{
			Node: node, For: s.lastAt - s.firstAt, Ago: now - s.lastAt, Calls: s.calls,
		}
		if failing.Ago > streakGap {
			delete(l.streaks, node)
		} else if failing.Calls >= minLostCalls && failing.For >= fastlane.MinFailingTime {
			nodes = append(nodes, failing)
		}
	}
	l.hasStreaks.Store(len(l.streaks) > 0)
	slices.SortFunc(nodes, func(a, b fastlane.FailingNode) int {
		return cmp.Or(cmp.Compare(b.For, a.For), cmp.Compare(a.Node, b.Node))
	})
	return nodes[:min(len(nodes), fastlane.MaxFailingNodes)]
}
