package store

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// The values are more than a range's log takes, and its link is too slow to commit any of them.
func TestLargeWritesWaitForABusyRange(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	c.write(testKey(0), "", "small")
	c.hostOf(1).bytesPerS.Store(256 << 10)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var writes sync.WaitGroup
	for i := range byte(18) {
		writes.Go(func() {
			err := c.tryPut(ctx, append(testKey(0), i), make([]byte, 1<<20))
			// A real machine may stall, so that run only looks for races.
			if err != nil && ctx.Err() == nil && seeded.Simulated() {
				t.Errorf("a write has to be sent again: %v", err)
			}
		})
	}
	writes.Wait()
}

func TestAWaitingWriteHoldsUpOnlyItsRangesLargeWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queues writeQueues
		write := func(id uint64, bytes int, takes, wantWait time.Duration) {
			began := time.Now()
			leave, err := queues.enter(t.Context(), id, bytes)
			if waited := time.Since(began); err != nil || waited != wantWait {
				t.Fatalf("%d bytes waited for %v at range %d: %v", bytes, waited, id, err)
			}
			time.AfterFunc(takes, leave)
		}
		write(1, maxLogBytes, time.Second, 0)
		write(1, smallWriteBytes, 0, 0)
		write(2, maxLogBytes, 0, 0)
		write(1, 1<<20, 0, time.Second)
		time.Sleep(time.Second)
		synctest.Wait()
		if len(queues.byRange) > 0 {
			t.Errorf("%d idle ranges keep their queues", len(queues.byRange))
		}
	})
}

func TestLargeWritesThatDoNotWaitAreCaught(t *testing.T) {
	mutant.Caught(t, "./internal/store", "TestLargeWritesWaitFor", "has to be sent again",
		mutant.Edit{
			File: "internal/store/writequeue.go", Old: "bytes <= smallWriteBytes", New: "true",
		})
}
