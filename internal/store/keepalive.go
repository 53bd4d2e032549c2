package store

import (
	"context"
	"errors"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"

	"github.com/ledgerline/meridian/internal/store/kvapi"
)

// If all of a range's nodes are suspended with their clocks, they wake with their leases, and a raw
// request does not tell them the time (bancheck.go). But client-go has a clock, and acts on it. Its
// gRPC keepalive drops a connection that has a stream open and is silent for 13 s, while a rebuild
// takes 55 s. So none of its streams lasts from before such a suspension until after the rebuild.
//
// A request of client-go is therefore answered only if the coordinator has confirmed this node, by
// a heartbeat or a ban check that was sent after one of these:
//
//   - The stream of batches that is open on the request's connection was opened.
//   - The request arrived. This is for a connection without such a stream, which is not pinged.
//
// Streams from before an outage of the coordinator thus serve through it, and new ones wait for its
// end. Other clients may keep a silent connection for ever, so the rule would cost them as much and
// prove nothing. See journal/bugs/suspended-range.md.

// errUnconfirmed says that a write must wait for the coordinator's word before it is proposed.
var errUnconfirmed = errors.New("the coordinator has yet to confirm this node")

// origin is how a request reached this node. Its zero value needs no confirmation.
type origin struct {
	isStockClient bool
	// stream is the number of the stream that is open on its connection, or 0.
	stream uint64
	// arrival is the last serial number that had been used when the request arrived.
	arrival uint64
}

func (b *banCheck) originOf(ctx context.Context, route kvapi.Route) origin {
	if !kvapi.IsFromStockClient(route) {
		return origin{}
	}
	return origin{isStockClient: true, stream: kvapi.OpenStream(ctx), arrival: b.serial.Load()}
}

// confirmStreams takes the last stream that had been opened when the coordinator's word was asked.
func (b *banCheck) confirmStreams(last uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.confirmedStream.Store(max(b.confirmedStream.Load(), last))
}

// isConfirmed also returns, if it is false, a channel that is closed when that may have changed.
func (b *banCheck) isConfirmed(o origin) (raised <-chan struct{}, ok bool) {
	if !o.isStockClient || (o.stream != 0 && o.stream <= b.confirmedStream.Load()) {
		return nil, true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.coordinator.covers(o.arrival) {
		return nil, true
	}
	return b.coordinator.whenRaised(), false
}

// mustConfirmFirst says whether a write waits before it is proposed, so that it can be refused and
// its outcome is not left unknown. That would only double the calls where the ban check needs the
// coordinator too. It runs in the loop.
func (n *node) mustConfirmFirst(r *replica, o origin) bool {
	_, ok := n.bans.isConfirmed(o)
	return !ok && !n.underPD() && !n.needsCoordinator(r)
}

// confirmationTimeout is how long a request may wait. It does not wait if the coordinator has
// stopped answering, since the client's next try may take an older stream. It runs in the loop.
func (n *node) confirmationTimeout() time.Duration {
	if n.connectivity.cutFor(n.now) > connectedTicks {
		return 0
	}
	return banCheckTimeout
}

// awaitConfirmation runs in the client's goroutine.
func (n *node) awaitConfirmation(ctx context.Context, o origin, timeout time.Duration) bool {
	raised, ok := n.bans.isConfirmed(o)
	if ok {
		return true
	}
	n.bans.wantCoordinator(o.arrival)
	ticker := time.NewTicker(probeAgain)
	defer ticker.Stop()
	for waited := time.Duration(0); !ok && waited < timeout; raised, ok = n.bans.isConfirmed(o) {
		select {
		case <-raised:
		case <-ticker.C:
			n.bans.wantCoordinator(o.arrival)
			waited += probeAgain
		case <-ctx.Done():
			return false
		case <-n.stopped:
			return false
		}
	}
	return ok
}

// unconfirmed is an error after which client-go pauses briefly, keeps its route, and tries the same
// node again on its next connection.
func unconfirmed() error {
	return refusal(errorpb.Error{
		Message:               errUnconfirmed.Error(),
		MaxTimestampNotSynced: new(errorpb.MaxTimestampNotSynced),
	})
}
