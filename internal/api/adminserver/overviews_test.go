package adminserver

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/api/health"
)

func TestCallersShareOverviewsThatBeganAfterTheyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var made, running atomic.Int64
		shared := newOverviews(func(context.Context) health.Overview {
			if running.Add(1) > maxOverviews {
				t.Error("too many overviews are made at once")
			}
			defer running.Add(-1)
			serial := made.Add(1)
			time.Sleep(100 * time.Millisecond)
			return health.Overview{Members: make([]health.Member, serial)}
		})
		server := &Server{overviews: shared}
		var callers sync.WaitGroup
		for range 300 {
			callers.Go(func() {
				before := made.Load()
				answer, err := server.overview(new(http.Request))
				o, _ := answer.(health.Overview)
				if err != nil || int64(len(o.Members)) <= before {
					t.Errorf("got overview %d after %d had begun: %v", len(o.Members), before, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		if made.Load() > 5*maxOverviews {
			t.Errorf("300 callers took %d overviews", made.Load())
		}
	})
}
