// Package stockclient makes PD's Go client safe to use with contexts that can end. For
// transactions, use package client/txn instead.
//
// PD's client has a bug that no server can prevent. If a call's context ends just after its request
// has been queued, the client puts that request back in its pool while it is still in the queue. A
// later call then reuses it, takes the old call's completion for its own, and returns 0 or an old
// timestamp, with no error.
//
// Dial opens the client inside a wrapper, which never lets it see the end of a timestamp call's
// context, and abandons the call instead. A new cluster gives PD's client timestamps only if it was
// opened so. With RefuseRevoked, it believes no member or relay whose certificate has been revoked.
//
// This is a module of its own, so that gateways which use Meridian's client do not depend on PD's.
package stockclient

import (
	"context"
	"errors"
	"sync/atomic"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/tso"
)

// maxCalls are under way at once, which is what PD's client queues. Further callers wait under
// their own contexts. In an outage, calls can be abandoned far faster than that client fails them.
const maxCalls = 20_000

var errClosed = errors.New("the client has been closed")

// WrapPD returns PD's client with timestamp calls that are safe to cancel. life is the context with
// which the client was made. Use only the result from then on, also to close it.
//
// Prefer Dial. A cluster cannot tell that a client was wrapped after it was made, and so gives it
// timestamps only with the setting admit_unwrapped_pd.
func WrapPD(life context.Context, client pd.Client) pd.Client {
	calls := make(chan struct{}, maxCalls)
	return pdClient{Client: client, life: &lifetime{ctx: life}, calls: calls}
}

// lifetime ends before the client does, whose end sets off the same bug.
type lifetime struct {
	// ctx is the parent of the client's context. Another child of it would not do, since Go cancels
	// a context's children in no fixed order.
	ctx      context.Context
	isClosed atomic.Bool
}

func (l *lifetime) err() error {
	if l.isClosed.Load() {
		return errClosed
	}
	return context.Cause(l.ctx)
}

// call is a request for a timestamp that runs with a context which never ends. The client's own
// deadlines end one that has been abandoned.
type call struct {
	ctx  context.Context
	life *lifetime
	// done is closed once the rest is set.
	done              chan struct{}
	physical, logical int64
	err               error
}

// Wait implements tso.TSFuture.
func (c *call) Wait() (physical, logical int64, err error) {
	select {
	case <-c.done:
	case <-c.ctx.Done():
		return 0, 0, c.ctx.Err()
	}
	if err := c.life.err(); err != nil {
		return 0, 0, err
	}
	return c.physical, c.logical, c.err
}

type pdClient struct {
	pd.Client
	life *lifetime
	// calls has an element for each call that is under way, even if it has been abandoned.
	calls chan struct{}
}

func (p pdClient) begin(
	ctx context.Context, get func(context.Context) (int64, int64, error),
) *call {
	c := &call{ctx: ctx, life: p.life, done: make(chan struct{}), err: p.awaitRoom(ctx)}
	if c.err != nil {
		close(c.done)
		return c
	}
	go func() {
		defer close(c.done)
		defer func() { <-p.calls }()
		c.err = errClosed // In case a logger's hook ends this goroutine inside get.
		c.physical, c.logical, c.err = get(context.WithoutCancel(ctx))
	}()
	return c
}

func (p pdClient) awaitRoom(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case p.calls <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p pdClient) GetTS(ctx context.Context) (physical, logical int64, err error) {
	return p.GetTSAsync(ctx).Wait()
}

func (p pdClient) GetTSAsync(ctx context.Context) tso.TSFuture {
	return p.begin(ctx, p.Client.GetTS)
}

// GetLocalTS is the same as GetTS, as it is in PD's client.
func (p pdClient) GetLocalTS(ctx context.Context, _ string) (physical, logical int64, err error) {
	return p.GetTS(ctx)
}

func (p pdClient) GetLocalTSAsync(ctx context.Context, _ string) tso.TSFuture {
	return p.GetTSAsync(ctx)
}

func (p pdClient) GetMinTS(ctx context.Context) (physical, logical int64, err error) {
	return p.begin(ctx, p.Client.GetMinTS).Wait()
}

func (p pdClient) Close() {
	p.life.isClosed.Store(true)
	p.Client.Close()
}
