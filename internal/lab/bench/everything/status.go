package everything

import (
	"context"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
)

// timeStatus asks for what `meridian status` shows and for the metrics once a second, until stop is
// called. It adds the longest wait for each to the row.
func (r *run) timeStatus(ctx context.Context, row *Row) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	longest := map[string]time.Duration{}
	paths := []string{"/api/overview", "/metrics"}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for turn := 0; machine.Sleep(ctx, time.Second); turn++ {
			for _, path := range paths {
				began := time.Now()
				member := r.Group.Members[turn%len(r.Group.Members)]
				_ = r.Group.GetWithin(ctx, member, path, nil) // A wait that stop ends counts too.
				longest[path] = max(longest[path], time.Since(began))
			}
		}
	}()
	return func() {
		cancel()
		<-done
		for _, path := range paths {
			row.add("slowest "+path, longest[path].Seconds(), "s")
		}
	}
}
