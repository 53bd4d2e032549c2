package pdapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestALookupThatIsGivenUpDoesNotCloseItsConnectionToTheLeader(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	closedAfter := make(chan time.Duration, 1)
	leader := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		defer close(closedAfter)
		began := time.Now()
		giveUp()
		select {
		case <-r.Context().Done():
			closedAfter <- time.Since(began)
		case <-time.After(abandonedTime / 10):
		}
	}))
	defer leader.Close()
	f := &Forwarder{http: new(http.Transport)}
	_, _, _ = f.get(ctx, leader.URL, 1)
	if after, wasClosed := <-closedAfter; wasClosed && after < abandonedTime {
		t.Errorf("the connection was closed after %v", after)
	}
}
