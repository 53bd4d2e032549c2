package lanes

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLaneThatIsBehindGetsHalfOfALongIteration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(Loop[any]{
			Inbox: make(chan func(any), 1), AfterCommit: func(any, func()) {},
		}).OfPeer(t.Context(), 1)
		slow := func(any) { time.Sleep(time.Millisecond) }
		for range 200 {
			if err := l.Post(t.Context(), 0, slow); err != nil {
				t.Fatal(err)
			}
		}
		for _, iteration := range []struct{ otherWork, want time.Duration }{
			{time.Second, Slice}, // It was not behind.
			{0, Slice},
			{5 * Slice, 5 * Slice},
			{time.Second, maxSlice},
		} {
			time.Sleep(iteration.otherWork)
			began := time.Now()
			l.serve(nil)
			if got := time.Since(began); got != iteration.want {
				t.Errorf("after %v of other work it got %v, not %v",
					iteration.otherWork, got, iteration.want)
			}
		}
	})
}
