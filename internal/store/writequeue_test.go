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

func TestAWriteKeepsItsRoomAfterItsCallerHasGivenUp(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	c.write(testKey(0), "", "small")
	h := c.hostOf(1)
	isRoomHeld := func() bool {
		queues := &h.running.Load().ranges.largeWrites
		queues.mu.Lock()
		defer queues.mu.Unlock()
		return len(queues.byRange) > 0
	}
	h.bytesPerS.Store(1 << 20)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second/4)
	defer cancel()
	err := c.tryPut(ctx, append(testKey(0), 0), make([]byte, 1<<20))
	if !seeded.Simulated() {
		return // A real machine may stall, so that run only looks for races.
	}
	time.Sleep(time.Second / 4) // The node sees the call end later than its caller does.
	if err == nil || !isRoomHeld() {
		t.Fatalf("a write that is still in the log has given back its room: %v", err)
	}
	time.Sleep(maxAbandonedStay / 3)
	if isRoomHeld() {
		t.Error("a write that has been applied keeps its room")
	}
}

func TestTheLargeWritesOfAllRangesHaveOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queues writeQueues
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		fit := uint64(nodeWritesBytes() / largeWritesBytes)
		for id := range fit + 1 {
			if _, err := queues.enter(ctx, id, largeWritesBytes); (err == nil) != (id < fit) {
				t.Fatalf("write %d, where %d fit: %v", id+1, fit, err)
			}
		}
	})
}

func TestAbandonedWritesThatGiveBackTheirRoomAreCaught(t *testing.T) {
	mutant.Caught(t, "./internal/store", "TestAWriteKeepsItsRoom", "has given back its room",
		mutant.Edit{
			File: "internal/store/write.go", Old: "Store(true)", New: "Store(false)",
		})
}

func TestLargeWritesThatDoNotWaitAreCaught(t *testing.T) {
	mutant.Caught(t, "./internal/store", "TestLargeWritesWaitFor", "has to be sent again",
		mutant.Edit{
			File: "internal/store/writequeue.go", Old: "bytes <= smallWriteBytes", New: "true",
		})
}
