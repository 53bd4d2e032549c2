package pdapi

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Every call and every probe takes 400 ms, as on a starved group. Time is simulated.
func TestRacesDoNotOverloadASlowGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 1000
		const answerTime = 400 * time.Millisecond
		var probes atomic.Int64
		f := &pathFinder{
			members: func() []string { return []string{"a", "b", "c"} },
			probe: func(_ context.Context, addr string) (probeResult, error) {
				probes.Add(1)
				time.Sleep(answerTime)
				return probeResult{addr: addr}, nil
			},
		}
		call := func(context.Context, string) bool {
			time.Sleep(answerTime)
			return true
		}
		var callers sync.WaitGroup
		for range calls {
			callers.Go(func() {
				if err := f.do(t.Context(), true, call); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		callers.Wait()
		time.Sleep(time.Minute) // The last probes end.
		if probes.Load() > calls/2 {
			t.Errorf("%d calls drew %d probes", calls, probes.Load())
		}
	})
}
