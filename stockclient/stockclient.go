// Package stockclient makes TiKV's Go clients safe to use with contexts that can end.
//
// PD's client has a bug that no server can prevent. If a call's context ends just after its request
// has been queued, the client puts that request back in its pool while it is still in the queue. A
// later call then reuses it, takes the old call's completion for its own, and returns 0 or an old
// timestamp, with no error. client-go has the same bug, since it passes its callers' contexts on.
//
// The wrappers here never let the client see the end of a timestamp call's context, and abandon the
// call instead. One unwrapped call can spoil a wrapped one, so wrap a client as soon as it is made.
//
// The package also keeps client-go from taking routes from storage nodes: see WrapTxn. TxnStatus
// asks how a transaction has ended. With RefuseRevoked, PD's client believes no member or relay
// whose certificate has been revoked.
//
// This package is not in the module of Meridian's own client, which does not have the bug, so that
// gateways which use that one do not depend on TiKV's clients.
package stockclient

import (
	"context"
	"errors"

	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/txnkv"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/tso"
)

var errClosed = errors.New("the client has been closed")

// WrapPD returns PD's client with timestamp calls that are safe to cancel. life is the context with
// which the client was made. Use only the result from then on, also to close it.
func WrapPD(life context.Context, client pd.Client) pd.Client {
	life, end := context.WithCancelCause(life)
	return pdClient{Client: client, life: life, end: end}
}

// WrapTxn makes the timestamp calls of a transactional client, and of all its transactions, safe to
// cancel. Call it before the client is used. To take timestamps from the client's GetPDClient as
// well, pass that through WrapPD. The client also takes no more routes from storage nodes, and no
// keys that it has not asked them for, since a node's certificate may have been stolen.
func WrapTxn(client *txnkv.Client) {
	life, end := context.WithCancelCause(context.Background())
	client.SetOracle(txnOracle{Oracle: client.GetOracle(), life: life, end: end})
	client.SetTiKVClient(guardedClient{client.GetTiKVClient()})
}

// call is a request for a timestamp that runs with a context which never ends. The client's own
// deadlines end one that has been abandoned.
type call struct {
	ctx context.Context
	// life ends before the client does, whose end sets off the same bug.
	life context.Context
	// done is closed once ts and err are set.
	done chan struct{}
	ts   uint64
	err  error
}

func begin(ctx, life context.Context, get func(context.Context) (uint64, error)) *call {
	c := &call{ctx: ctx, life: life, done: make(chan struct{}), err: ctx.Err()}
	if c.err != nil {
		close(c.done)
		return c
	}
	go func() {
		defer close(c.done)
		c.err = errClosed // In case a logger's hook ends this goroutine inside get.
		c.ts, c.err = get(context.WithoutCancel(ctx))
	}()
	return c
}

// Wait implements oracle.Future.
func (c *call) Wait() (uint64, error) {
	select {
	case <-c.done:
	case <-c.ctx.Done():
		return 0, c.ctx.Err()
	}
	if err := context.Cause(c.life); err != nil {
		return 0, err
	}
	return c.ts, c.err
}

// pdCall is a call whose result comes in two parts.
type pdCall struct{ call *call }

// Wait implements tso.TSFuture.
func (c pdCall) Wait() (physical, logical int64, err error) {
	ts, err := c.call.Wait()
	return oracle.ExtractPhysical(ts), oracle.ExtractLogical(ts), err
}

type pdClient struct {
	pd.Client
	life context.Context
	end  context.CancelCauseFunc
}

func (c pdClient) begin(
	ctx context.Context, get func(context.Context) (int64, int64, error),
) pdCall {
	return pdCall{begin(ctx, c.life, func(ctx context.Context) (uint64, error) {
		physical, logical, err := get(ctx)
		return oracle.ComposeTS(physical, logical), err
	})}
}

func (c pdClient) GetTS(ctx context.Context) (physical, logical int64, err error) {
	return c.GetTSAsync(ctx).Wait()
}

func (c pdClient) GetTSAsync(ctx context.Context) tso.TSFuture {
	return c.begin(ctx, c.Client.GetTS)
}

// GetLocalTS is the same as GetTS, as it is in PD's client.
func (c pdClient) GetLocalTS(ctx context.Context, _ string) (physical, logical int64, err error) {
	return c.GetTS(ctx)
}

func (c pdClient) GetLocalTSAsync(ctx context.Context, _ string) tso.TSFuture {
	return c.GetTSAsync(ctx)
}

func (c pdClient) GetMinTS(ctx context.Context) (physical, logical int64, err error) {
	return c.begin(ctx, c.Client.GetMinTS).Wait()
}

func (c pdClient) Close() {
	c.end(errClosed)
	c.Client.Close()
}

// txnOracle wraps each method of client-go's oracle that passes its context to a timestamp call.
type txnOracle struct {
	oracle.Oracle
	life context.Context
	end  context.CancelCauseFunc
}

func (o txnOracle) GetTimestamp(ctx context.Context, option *oracle.Option) (uint64, error) {
	return o.GetTimestampAsync(ctx, option).Wait()
}

func (o txnOracle) GetTimestampAsync(ctx context.Context, option *oracle.Option) oracle.Future {
	return begin(ctx, o.life, func(ctx context.Context) (uint64, error) {
		return o.Oracle.GetTimestamp(ctx, option)
	})
}

func (o txnOracle) GetStaleTimestamp(
	ctx context.Context, scope string, secondsAgo uint64,
) (uint64, error) {
	return begin(ctx, o.life, func(ctx context.Context) (uint64, error) {
		return o.Oracle.GetStaleTimestamp(ctx, scope, secondsAgo)
	}).Wait()
}

func (o txnOracle) GetAllTSOKeyspaceGroupMinTS(ctx context.Context) (uint64, error) {
	return begin(ctx, o.life, o.Oracle.GetAllTSOKeyspaceGroupMinTS).Wait()
}

func (o txnOracle) Close() {
	o.end(errClosed)
	o.Oracle.Close()
}
