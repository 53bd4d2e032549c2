package workgate

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// stops has a caller pass two turnstiles by turns, for 100 ms of simulated work. It returns how
// often the caller was held up, and the longest of those waits.
func stops(t *testing.T) (count int, longest time.Duration) {
	synctest.Test(t, func(*testing.T) {
		lulls := new(Lulls)
		lulls.lastAt.Set(time.Now())
		turnstiles := []*Turnstile{lulls.NewTurnstile(), lulls.NewTurnstile()}
		for i := range 10_000 {
			began := time.Now()
			turnstiles[i%2].Pass()
			if waited := time.Since(began); waited > maxLullWait/2 {
				count++
				longest = max(longest, waited)
			}
			time.Sleep(10 * time.Microsecond)
		}
		time.Sleep(time.Minute)
	})
	return count, longest
}

func TestTurnstilesStopForABoundedTimeWhileGoroutinesWaitToRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if count, _ := stops(t); count > 5 {
		t.Errorf("with empty run queues, the turnstiles stopped %d times", count)
	}

	// This goroutine is outside the simulation, so it is always ready while time passes in there.
	var isOver atomic.Bool
	var waiting sync.WaitGroup
	waiting.Go(func() {
		for !isOver.Load() {
			runtime.Gosched()
		}
	})
	count, longest := stops(t)
	isOver.Store(true)
	waiting.Wait()
	if count < 20 || count > 25 {
		t.Errorf("beside a waiting goroutine, the turnstiles stopped %d times", count)
	}
	if longest > 2*maxLullWait {
		t.Errorf("a lull that never came was awaited for %v", longest)
	}
}
