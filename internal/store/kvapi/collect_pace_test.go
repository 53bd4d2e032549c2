package kvapi_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// busyLoop stands for a node's loop, in which each question and each round of Raft takes an
// iteration.
type busyLoop struct {
	kvapi.Ranges
	questions, proposals atomic.Int32
	// The first proposal waits until a second one joins its round, or gives up.
	second  sync.Once
	joined  chan struct{}
	wasLone atomic.Bool
}

func (l *busyLoop) Leading(position []byte) (kvapi.Route, bool) {
	l.questions.Add(1)
	return l.Ranges.Leading(position)
}

func (l *busyLoop) Propose(
	ctx context.Context, route kvapi.Route, command []byte,
) (mvcc.Result, error) {
	if l.proposals.Add(1) > 1 {
		l.second.Do(func() { close(l.joined) })
	}
	select {
	case <-l.joined:
	case <-time.After(time.Minute):
		l.wasLone.Store(true)
	}
	return l.Ranges.Propose(ctx, route, command)
}

// Clients write a thousand rows in one iteration of a node's loop. Collection keeps up only if it
// needs few iterations too, so the test counts those and not seconds.
func TestOldVersionsAreCollectedAsFastAsTheyAreMade(t *testing.T) {
	cluster, txns, _ := start(t)
	keys := numbered(1000)
	for _, value := range []string{"old", "new"} {
		commitAll(t, txns, keys, []byte(value))
	}
	safePoint := must(txns.GetTimestamp(t.Context()))
	must(txns.GC(t.Context(), safePoint)) // In the stand-in, this only resolves the locks.
	loop := &busyLoop{Ranges: cluster, joined: make(chan struct{})}
	ok(kvapi.Collect(t.Context(), loop, cluster.DB, safePoint))
	if left := must(kvapi.FindGarbage(cluster.DB, safePoint, len(keys))); len(left) > 0 {
		t.Errorf("%d keys still have old versions", len(left))
	}
	if questions := loop.questions.Load(); questions == 0 || questions > 20 {
		t.Errorf("collecting %d keys of one range took %d turns to find it", len(keys), questions)
	}
	if loop.wasLone.Load() {
		t.Error("collection proposes one command in each round")
	}
}
