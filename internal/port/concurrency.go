package port

import (
	"context"
	"fmt"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

// concurrencyLimits says how many calls of a method one identity may run at once. Its further calls
// wait. The first three methods build an answer that is far larger than the request, and do so
// before the meter can charge it. The others queue for a lock that is held through a write to the
// log, where every other identity would wait behind them.
var concurrencyLimits = map[string]int{
	"/pdpb.PD/ScanRegions":      64,
	"/pdpb.PD/BatchScanRegions": 64,
	"/pdpb.PD/GetAllStores":     64,

	"/pdpb.PD/Bootstrap":     4,
	"/pdpb.PD/PutStore":      4,
	"/pdpb.PD/AskBatchSplit": 16,
}

// acquireMethodSlot waits until the caller may run a method. The caller must then call done.
func acquireMethodSlot(ctx context.Context, method string) (done func(), err error) {
	limit := concurrencyLimits[method]
	m := meterFrom(ctx)
	if limit == 0 || m == nil || m.Role == "" {
		return func() {}, nil
	}
	// A member's account carries the calls of everyone for whom it passes calls on.
	return AcquireSlot(ctx, method+" "+trust.CallerFrom(ctx).String(), limit)
}

// AcquireScanSlot is for a message on a stream whose answer is as large as that of a route scan.
func AcquireScanSlot(ctx context.Context) (done func(), err error) {
	return acquireMethodSlot(ctx, "/pdpb.PD/ScanRegions")
}

// AcquireSlot waits until the identity behind a call is doing some kind of work fewer than limit
// times. The caller must then call done. It fails if the call or its connection has ended.
func AcquireSlot(ctx context.Context, work string, limit int) (done func(), err error) {
	c := connFrom(ctx)
	if c == nil {
		return func() {}, nil
	}
	found, known := c.account.semaphores.Load(work)
	if !known {
		found, _ = c.account.semaphores.LoadOrStore(work, make(chan struct{}, limit))
	}
	permits := found.(chan struct{})
	select {
	case permits <- struct{}{}:
		// The call has a slot.
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	// grpc-go ends the calls of a closed connection only when its reader next runs. Until then,
	// their answers would pile up without being charged to anyone.
	if c.isReleased() {
		<-permits
		return nil, status.Error(codes.Unavailable, "the connection has been closed")
	}
	return func() { <-permits }, nil
}

// LimitConcurrency lets each identity run handler at most limit times at once, which includes the
// time for which it leaves an answer unread. A further request waits briefly, and is then refused.
func LimitConcurrency(work string, limit int, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := connFrom(r.Context()); c == nil || c.account.isTrusted() {
			handler.ServeHTTP(w, r)
			return
		}
		// Callers give up after 3 s or more, and should hear the reason first.
		ctx, cancel := context.WithTimeout(r.Context(), 2*workgate.RetryAfter)
		done, err := AcquireSlot(ctx, work, limit)
		cancel()
		if err != nil {
			workgate.RefuseRequest(w, fmt.Errorf("the server is busy with %d %s of this caller: "+
				"read their answers, and try again", limit, work))
			return
		}
		defer done()
		handler.ServeHTTP(w, r)
	})
}
