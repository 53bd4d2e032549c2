package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/stampcheck"
)

// After a silence of the whole network, a node checks all its peers at the same moment.
func TestANodeFetchesOnlyAFewStampsAtOnce(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	const peer = 99
	var underWay, tooMany atomic.Int32
	c.beforeGetStore.Store(uint64(peer), func() {
		tooMany.Store(max(tooMany.Load(), underWay.Add(1)-stampcheck.MaxFetches))
		time.Sleep(20 * time.Millisecond)
		underWay.Add(-1)
	})
	c.must(c.hosts[0].running.Load().ranges.with(func(n *process) error {
		var checks sync.WaitGroup
		for range 40 {
			checks.Go(func() { _, _ = n.stamps.Fetch(t.Context(), peer) })
		}
		checks.Wait()
		return nil
	}))
	// A call that has timed out on a starved machine may still be counted.
	if extra := tooMany.Load(); extra > stampcheck.MaxFetches {
		t.Errorf("%d calls too many were under way at once", extra)
	}
}

// A peer that asks for very many checks must not keep the node from making its own.
func TestOnePeersQuestionsDoNotCrowdOutOtherStampChecks(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	const greedy = 99
	const questions = 200
	var fetched atomic.Int32
	c.beforeGetStore.Store(uint64(greedy), func() {
		fetched.Add(1)
		time.Sleep(50 * time.Millisecond)
	})
	c.must(c.hosts[0].running.Load().ranges.with(func(n *process) error {
		ctx, cancel := context.WithCancel(t.Context())
		var checks sync.WaitGroup
		defer checks.Wait()
		defer cancel()
		for range questions {
			checks.Go(func() { _, _ = n.stamps.Answer(ctx, greedy, nil) })
		}
		time.Sleep(100 * time.Millisecond)
		_, _ = n.stamps.Fetch(ctx, n.id)
		if ahead := fetched.Load(); ahead > questions*3/4 {
			t.Errorf("a check waited for %d questions of one peer", ahead)
		}
		return nil
	}))
}

// A check that waits its turn at a coordinator that does not answer has no time left to ask the
// peer, which may reach it.
func TestAStampCheckThatHasWaitedNoticesThatTheNodeIsCutOff(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	id := c.hosts[0].id()
	c.must(c.hosts[0].running.Load().ranges.with(func(n *process) error {
		isCutOff := n.stamps.IsCutOff.Load
		c.await("the node is in touch", func() bool { return !isCutOff() })
		for range stampcheck.MaxFetches {
			n.stamps.Fetches <- struct{}{}
		}
		result := make(chan error, 1)
		go func() {
			_, err := n.stamps.Fetch(t.Context(), 2)
			result <- err
		}()
		c.cutOff.Store(id, true)
		c.await("the node is cut off", isCutOff)
		for range stampcheck.MaxFetches {
			<-n.stamps.Fetches
		}
		if err := <-result; !errors.Is(err, stampcheck.ErrCutOff) {
			t.Errorf("the check called the coordinator, and ended with %v", err)
		}
		return nil
	}))
}
