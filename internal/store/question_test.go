package store

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/store/primary"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// Node 1 leads two ranges, and loses both followers of one. Another node asks it about both.
//
//suite:quiet
func TestQuestionsAboutAStalledRangeHoldUpNoOthers(t *testing.T) {
	labtest.Heavy(t) // Its callers never pause, and would starve other tests.
	const stalled = 0
	const sound = 1
	c, asker := startAsker(t, stalled, sound)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	askAbout := func(i int) {
		txn := kvapi.Txn{StartTS: 1, Primary: string(layout.Key(i)) + "/x"}
		_, _ = asker.primaries.AskAboutTxn(ctx, 1,
			primary.Question{Kind: wire.AskOutcome, Txn: txn})
	}

	c.hostOf(2).side.Store(1)
	c.hostOf(3).side.Store(1)
	for range 4 * primary.MaxQuestions {
		callers.Go(func() {
			for ctx.Err() == nil {
				askAbout(stalled)
			}
		})
	}
	for ctx.Err() == nil {
		began := time.Now()
		askAbout(sound)
		if took := time.Since(began); took > time.Second {
			t.Fatalf("a question about the sound range took %v", took)
		}
	}
}

// This is TestQuestionsAboutAStalledRangeHoldUpNoOthers with callers that give up. Each of their
// questions still has a place at the leader, until its quorum check ends.
//
//suite:quiet
func TestAbandonedQuestionsAboutAStalledRangeHoldUpNoOthers(t *testing.T) {
	labtest.Heavy(t) // Its callers never pause, and would starve other tests.
	const stalled = 0
	const sound = 1
	c, asker := startAsker(t, stalled, sound)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	askAbout := func(i int, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		txn := kvapi.Txn{StartTS: 1, Primary: string(layout.Key(i)) + "/x"}
		_, err := asker.primaries.AskAboutTxn(ctx, 1,
			primary.Question{Kind: wire.AskOutcome, Txn: txn})
		return err
	}

	c.hostOf(2).side.Store(1)
	c.hostOf(3).side.Store(1)
	for range 2 * primary.MaxQuestions {
		callers.Go(func() {
			for ctx.Err() == nil {
				_ = askAbout(stalled, 100*time.Millisecond)
			}
		})
	}
	for ctx.Err() == nil {
		if err := askAbout(sound, 1500*time.Millisecond); err != nil {
			t.Fatalf("a question about the sound range has got no answer in time: %v", err)
		}
	}
}

// startAsker has node 1 lead two ranges that share no follower, and returns node 4.
func startAsker(t *testing.T, stalled, sound int) (*cluster, *node) {
	c := newCluster(t, 5, 2)
	c.lead(testKey(stalled), 1)
	c.lead(testKey(sound), 1)
	for i, h := range c.hosts[3:] {
		c.grow(testKey(sound), h.id())
		c.shrink(testKey(sound), uint64(2+i))
	}
	var asker *node
	c.hosts[3].inspect(func(n *node) { asker = n })
	return c, asker
}
