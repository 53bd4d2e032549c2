package stock

// PD's client has a bug that no server can prevent. If a call's context ends just after its request
// has been queued, the client puts that request back in its pool while it is still in the queue. A
// later call then reuses it, takes the old call's completion for its own, and returns 0 or an old
// timestamp, with no error. The lab's checks would blame Meridian for that.
//
// So the lab never lets the client see the end of a timestamp call's context, and abandons the call
// instead. docs/pd-compatibility.md gives users the same advice.

import (
	"context"

	"github.com/tikv/client-go/v2/oracle"
	pd "github.com/tikv/pd/client"
)

// abandoning calls get with a context that never ends, and stops waiting for it when ctx does. The
// client's own deadlines end a call that has been abandoned.
func abandoning[T any](ctx context.Context, get func(context.Context) (T, error)) (T, error) {
	type answer struct {
		value T
		err   error
	}
	var none T
	if err := ctx.Err(); err != nil {
		return none, err
	}
	answered := make(chan answer, 1)
	go func() {
		value, err := get(context.WithoutCancel(ctx))
		answered <- answer{value, err}
	}()
	select {
	case a := <-answered:
		return a.value, a.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// abandoningClient is PD's client, with a GetTS that is safe to cancel.
type abandoningClient struct {
	pd.Client
	// life is the context of the whole client, whose end sets off the same bug.
	life context.Context
}

func (c abandoningClient) GetTS(ctx context.Context) (physical, logical int64, err error) {
	type parts struct{ physical, logical int64 }
	ts, err := abandoning(ctx, func(ctx context.Context) (parts, error) {
		physical, logical, err := c.Client.GetTS(ctx)
		return parts{physical, logical}, err
	})
	if ended := c.life.Err(); ended != nil {
		return 0, 0, ended
	}
	return ts.physical, ts.logical, err
}

// abandoningOracle is client-go's source of timestamps, with a GetTimestamp that is safe to cancel.
type abandoningOracle struct{ oracle.Oracle }

func (o abandoningOracle) GetTimestamp(ctx context.Context, option *oracle.Option) (uint64, error) {
	return abandoning(ctx, func(ctx context.Context) (uint64, error) {
		return o.Oracle.GetTimestamp(ctx, option)
	})
}
