package pinned

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/pdext"
)

func TestAPinLastsWhileItsDelegationIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var calls, asked int
		var delegation pdext.Delegation
		grant := func(routes []pdext.RouteVersion) (pdext.Pins, bool) {
			mu.Lock()
			defer mu.Unlock()
			calls++
			asked += len(routes)
			isPinned := slices.Repeat([]bool{delegation.Number == 0}, len(routes))
			return pdext.Pins{Delegation: delegation, EndsMillis: 1000, IsPinned: isPinned}, true
		}
		r := New()
		go r.Serve(t.Context(), func() time.Duration { return time.Millisecond }, grant)
		holdsAt := func(millis int64) bool {
			return r.Check(t.Context(), []pdext.RouteVersion{{ID: 7}}, millis)[0]
		}
		for range 100 {
			if !holdsAt(1000) {
				t.Fatal("the route is not pinned")
			}
			time.Sleep(100 * time.Millisecond)
		}
		if holdsAt(1001) {
			t.Error("a pin holds beyond its delegation")
		}
		mu.Lock()
		delegation.Number++
		mu.Unlock()
		time.Sleep(2 * renewAfter)
		if holdsAt(1000) {
			t.Error("a pin holds under another delegation")
		}
		time.Sleep(time.Hour)
		mu.Lock()
		defer mu.Unlock()
		if asked != 3 || calls > 60 {
			t.Errorf("%d calls have asked for the route %d times", calls, asked)
		}
	})
}
