package pdapi

// When the leader changes or pauses, every Router's lookup is forwarded at the same moment. An HTTP
// transport dials for each request that finds no idle connection, and hundreds of TLS handshakes
// between the members would depose the new leader too. So the pool grows slowly, and lookups wait
// for the connections that it has.

import (
	"context"
	"net"
	"sync"
	"time"
)

// dialGap separates the dials to one address, and keeps their handshakes to about 5% of a core.
const dialGap = 25 * time.Millisecond

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// pacedDials lets the next dial begin at once if one fails, so that a dead member is noticed as
// soon as it would be without pacing.
func pacedDials(dial dialFunc) dialFunc {
	var turns sync.Map // It has a channel for each member's address, which is full during a gap.
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		found, _ := turns.LoadOrStore(addr, make(chan struct{}, 1))
		turn := found.(chan struct{})
		select {
		case turn <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		gap := time.AfterFunc(dialGap, func() { <-turn })
		conn, err := dial(ctx, network, addr)
		if err != nil && gap.Stop() {
			<-turn
		}
		return conn, err
	}
}
