package pdapi

import (
	"context"
	"strings"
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

// Each of 48 relays always has a call under way, on a network whose round trip makes every call
// late. Then the member that they use freezes. Time is simulated.
func TestManyRelaysShareTheirRaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const relays = 48
		const roundTrip = 15 * time.Millisecond
		var probes atomic.Int64
		var frozen atomic.Value
		frozen.Store("")
		answers := func(ctx context.Context, addr string) bool {
			if strings.Contains(frozen.Load().(string), addr) {
				<-ctx.Done()
				return false
			}
			time.Sleep(roundTrip + time.Duration(addr[0]-'a')*time.Millisecond)
			return true
		}
		f := &pathFinder{
			members: func() []string { return []string{"a", "b", "c"} },
			relays:  func() int { return relays },
			probe: func(ctx context.Context, addr string) (probeResult, error) {
				probes.Add(1)
				answers(ctx, addr)
				return probeResult{addr: addr}, ctx.Err()
			},
		}
		fleetsProbesIn := func(span time.Duration) int64 {
			probes.Store(0)
			ctx, cancel := context.WithTimeout(t.Context(), span)
			defer cancel()
			for ctx.Err() == nil {
				_ = f.do(ctx, true, answers) // Only the probes count here.
			}
			return relays * probes.Load()
		}

		if sent := fleetsProbesIn(10 * time.Second); sent > 4000 {
			t.Errorf("10 s of calm drew %d probes", sent)
		}

		frozen.Store("a")
		began := time.Now()
		err := f.do(t.Context(), true, answers)
		if err != nil || time.Since(began) > 700*time.Millisecond {
			t.Errorf("the way round a frozen member took %v: %v", time.Since(began), err)
		}

		frozen.Store("abc")
		time.Sleep(time.Second)
		if sent := fleetsProbesIn(200 * time.Millisecond); sent > 1000 {
			t.Errorf("0.2 s of an outage drew %d probes", sent)
		}
		time.Sleep(time.Minute) // The last probes end.
	})
}
