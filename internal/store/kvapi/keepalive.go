package kvapi

import (
	"context"
	"sync/atomic"

	"github.com/ledgerline/meridian/internal/port"
)

// client-go pings a connection for as long as a stream is open on it, and drops the connection
// after 13 s without an answer. So a stream that is still open shows that the node has not been
// away for long. See keepalive.go in package store.

// streamsOpened counts the streams of batches that this process has served.
var streamsOpened atomic.Uint64

// openedStream is the latest stream of batches on a connection. client-go has one at a time.
type openedStream struct {
	number uint64
	ctx    context.Context
}

type openedStreamKey struct{}

func noteStreamOpened(ctx context.Context) {
	port.ConnValues(ctx).Store(openedStreamKey{}, openedStream{streamsOpened.Add(1), ctx})
}

// LastStream is the number of the latest stream of batches. Any later stream has a higher one.
func LastStream() uint64 { return streamsOpened.Load() }

// OpenStream is the number of the stream of batches that is open on a call's connection, or 0.
func OpenStream(ctx context.Context) uint64 {
	value, _ := port.ConnValues(ctx).Load(openedStreamKey{})
	if stream, ok := value.(openedStream); ok && stream.ctx.Err() == nil {
		return stream.number
	}
	return 0
}

// IsFromStockClient says whether client-go sent a request. It gives every one a time limit.
func IsFromStockClient(route Route) bool { return route.GetMaxExecutionDurationMs() != 0 }
