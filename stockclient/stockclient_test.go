package stockclient

import (
	"context"
	"testing"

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
