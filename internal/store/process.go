package store

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/store/bancheck"
	"github.com/ledgerline/meridian/internal/store/calls"
	"github.com/ledgerline/meridian/internal/store/countersign"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/lanes"
	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/pinned"
	"github.com/ledgerline/meridian/internal/store/primary"
	"github.com/ledgerline/meridian/internal/store/stampcheck"
	"github.com/ledgerline/meridian/internal/store/traffic"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// process is what all the goroutines of one incarnation share. Each field is set before the first
// of them starts, and is then constant or safe for concurrent use. None leads to the node, so the
// only way to a replica or to the iteration's batch is to post an event. internal/lint checks that.
type process struct {
	Config
	identity
	id      uint64
	history incarnation.History
	// peersMayLie is set under TLS, where a peer's certificate may have been stolen. See halt.go.
	peersMayLie bool

	inbox   chan<- event
	lanes   *lanes.Set[*node]
	stopped chan struct{}
	// background is the goroutines that the loop has started, or a request within ranges.with. Both
	// have ended before it is waited for. They end with backgroundCtx.
	background    sync.WaitGroup
	backgroundCtx context.Context

	coordinator *calls.Client
	mesh        *link.Mesh
	volume      *engine.Volume
	// kv is the service to clients.
	kv         kvapi.Service
	meter      *traffic.Meter
	pinned     *pinned.Routes
	notaries   *countersign.Notaries
	bans       *bancheck.Gate
	stamps     *stampcheck.Checker
	copyLimits copyLimits
	// reportsDue wakes the goroutine that sends reports.
	reportsDue <-chan struct{}
	primaries  *primary.Asker

	// toldCoordinator is the highest count of synced writes that a heartbeat has carried.
	toldCoordinator atomic.Uint64
	// votersBehind is as of the last heartbeat that was accepted. See readiness.go.
	votersBehind atomic.Uint64
	// activeLevel is the format level. See format.go.
	activeLevel atomic.Int64
	// safePoint is the highest GC safe point that the coordinator has told this process.
	safePoint atomic.Uint64
}

// event runs in the loop.
type event = func(*node)

var errStopped = lanes.ErrStopped

// post queues an event for the loop, and does not wait for it to run. It is for the node's own
// events. Those of peers and gateways go through a lane.
func (p *process) post(ctx context.Context, e event) error {
	select {
	case p.inbox <- e:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-p.stopped:
		return errStopped
	}
}

// call posts an event, and waits until its iteration has been committed. After an error the event
// may still run.
func (p *process) call(ctx context.Context, e event) error {
	_, err := await(ctx, p, func(n *node, finish func(struct{})) {
		e(n)
		finish(struct{}{})
	})
	return err
}

// await posts an event, and waits for a result. The event, or a later one to which it passes
// finish, supplies that result. It is delivered once that iteration has been committed.
func await[T any](ctx context.Context, p *process, act func(n *node, finish func(T))) (T, error) {
	return awaitVia(ctx, p, func(e event) error { return p.post(ctx, e) }, act)
}

// awaitVia is await with another way to post the event.
func awaitVia[T any](
	ctx context.Context, p *process, post func(event) error, act func(n *node, finish func(T)),
) (result T, err error) {
	done := make(chan T, 1)
	err = post(func(n *node) {
		act(n, func(result T) { n.afterCommit(func() { done <- result }) })
	})
	if err != nil {
		return result, err
	}
	select {
	case result = <-done:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	case <-p.stopped:
		return result, errStopped
	}
}

// sendNow is for a message that promises nothing.
func (p *process) sendNow(to uint64, m wire.Message) {
	m.IsCountersigned = p.notaries.IsActive()
	p.mesh.Send(to, m.Encode())
}

// inBackground starts a goroutine, which must end with backgroundCtx.
func (p *process) inBackground(work func(p *process)) { p.background.Go(func() { work(p) }) }
