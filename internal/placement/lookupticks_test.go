package placement

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// awaitedLookup is closed by its answer.
type awaitedLookup chan struct{}

func (awaitedLookup) Keys() []byte    { return []byte("\x01k") }
func (l awaitedLookup) Answer([]byte) { close(l) }
func (l awaitedLookup) Decline()      { close(l) }

func TestOnlyACrowdOfLookupsWaitsForTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quorumCheck = 300 * time.Microsecond
		q := &lookupQueue{wake: make(chan struct{}, 1)}
		defer close(q.wake)
		var checks atomic.Int32
		for range lookupWorkers {
			go func() {
				for range q.wake {
					batch := q.takeBatch(nil)
					checks.Add(1)
					time.Sleep(quorumCheck)
					for _, d := range batch {
						d.Answer(nil)
					}
					q.finish(batch)
				}
			}()
		}
		// lookUp has callers begin 100 µs apart, and returns the longest wait.
		lookUp := func(callers, inSequence int) (longest time.Duration) {
			var all sync.WaitGroup
			var mu sync.Mutex
			for range callers {
				all.Go(func() {
					for range inSequence {
						began := time.Now()
						answered := make(awaitedLookup)
						q.add(answered)
						<-answered
						mu.Lock()
						longest = max(longest, time.Since(began))
						mu.Unlock()
						time.Sleep(time.Microsecond)
					}
				})
				time.Sleep(100 * time.Microsecond)
			}
			all.Wait()
			return longest
		}
		if longest := lookUp(3, 100); longest > quorumCheck {
			t.Errorf("a few callers waited for up to %v", longest)
		}
		checks.Store(0)
		longest := lookUp(1000, 1)
		if checks.Load() > 60 || longest > 2*time.Millisecond+quorumCheck {
			t.Errorf("a crowd took %d checks, and waited for up to %v", checks.Load(), longest)
		}
		time.Sleep(2 * time.Millisecond)
		if longest := lookUp(1, 100); longest > quorumCheck {
			t.Errorf("after the crowd, a caller waited for up to %v", longest)
		}
	})
}
