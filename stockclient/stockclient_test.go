package stockclient

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pd "github.com/tikv/pd/client"
)

// spoiledClient answers as PD's client can once it has ended: with 0, and no error.
type spoiledClient struct{ pd.Client }

func (spoiledClient) GetTS(context.Context) (int64, int64, error) { return 0, 0, nil }
func (spoiledClient) Close()                                      {}

// halfCancelled is a context that can end without having told its children yet.
type halfCancelled struct {
	context.Context
	err error
}

func (c *halfCancelled) Err() error { return c.err }

func TestNoAnswerIsBelievedOnceTheClientMayHaveEnded(t *testing.T) {
	for name, end := range map[string]func(*halfCancelled, pd.Client){
		"cancelled": func(life *halfCancelled, _ pd.Client) { life.err = context.Canceled },
		"closed":    func(_ *halfCancelled, client pd.Client) { client.Close() },
	} {
		life := &halfCancelled{Context: context.Background()}
		wrapped := WrapPD(life, spoiledClient{})
		if _, _, err := wrapped.GetTS(t.Context()); err != nil {
			t.Fatal(err)
		}
		end(life, wrapped)
		if _, _, err := wrapped.GetTS(t.Context()); err == nil {
			t.Errorf("the client was %s, and gave the timestamp 0", name)
		}
	}
}

// stalledClient answers only once its outage is over.
type stalledClient struct {
	pd.Client
	outage  chan struct{}
	waiting *atomic.Int64
}

func (c stalledClient) GetTS(context.Context) (int64, int64, error) {
	c.waiting.Add(1)
	<-c.outage
	return 1, 0, nil
}

func TestAbandonedCallsDoNotPileUpInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalled := stalledClient{outage: make(chan struct{}), waiting: new(atomic.Int64)}
		wrapped := WrapPD(t.Context(), stalled)
		for range 30_000 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			_, _, err := wrapped.GetTS(ctx)
			cancel()
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("a call in the outage ended with: %v", err)
			}
		}
		if kept := stalled.waiting.Load(); kept > 20_000 {
			t.Errorf("%d abandoned calls are kept", kept)
		}
		close(stalled.outage)
		if _, _, err := wrapped.GetTS(t.Context()); err != nil {
			t.Errorf("after the outage: %v", err)
		}
	})
}
