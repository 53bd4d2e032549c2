package seeded

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The runtime fires timers that are due together in one loop, and reads the clock for each. That
// loop must not be taken for a goroutine that spins.
func TestManyTimersAreDueTogether(t *testing.T) {
	b := Build(t, "./internal/lab/sim/seeded")
	if output, err := b.Run(t.Context(), "TestManyTimersOnTheSeededRuntime", 1); err != nil {
		t.Fatalf("%v\n%.2000s", err, output)
	}
}

// TestManyTimersOnTheSeededRuntime is the process that the test above starts.
func TestManyTimersOnTheSeededRuntime(t *testing.T) {
	Enter(t)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var waiters sync.WaitGroup
		for range 2000 {
			waiters.Go(func() { <-time.After(time.Second) })
		}
		waiters.Wait()
		if took := time.Since(began); took != time.Second {
			t.Errorf("timers of 1 s took %v", took)
		}
	})
}
