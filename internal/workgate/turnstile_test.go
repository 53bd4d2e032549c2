package workgate

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// The test's goroutine stands for Raft. It counts turns and not time, on one processor.
func TestFewOfThousandsOfWokenGoroutinesRunBeforeOneInTheGlobalQueue(t *testing.T) {
	const callers = 5000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	turnstile := NewTurnstile()
	woken := make(chan struct{})
	var started sync.WaitGroup
	var served atomic.Int64
	started.Add(callers)
	for range callers {
		go func() {
			started.Done()
			<-woken
			turnstile.Pass()
			served.Add(1)
		}()
	}
	started.Wait()
	close(woken)
	for before := served.Load(); before < callers; before = served.Load() {
		runtime.Gosched()
		if ahead := served.Load() - before; ahead > 200 {
			t.Fatalf("%d callers went ahead", ahead)
		}
	}
}
