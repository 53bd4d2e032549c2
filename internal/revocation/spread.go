package revocation

// A gateway that hears only a thief believes it for as long as some honest server endorses it, and
// a server does that until it has heard of the revocation. So a revocation is in force everywhere
// only revoked.WordLifetime after the last member or storage node has confirmed it. A relay
// endorses nobody, but serves a thief until it has heard. `meridian cert revoke` asks them all.

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	confirmedPath = revoked.Path + "/confirmed"
	// A server that lacks the revocation waits confirmWait for it before it says so. That is ample
	// for readLogEvery, and for the answers to two long polls.
	confirmWait    = time.Second
	confirmTimeout = 3 * confirmWait
	// serversAtOnce bounds the connections of Unconfirmed.
	serversAtOnce = 256
)

// serveConfirmed answers 204 if the process has confirmed a revocation, and otherwise 409.
func (l *List) serveConfirmed(w http.ResponseWriter, r *http.Request) {
	entry := trust.Revocation(r.URL.Query().Get("entry"))
	ctx, cancel := context.WithTimeout(r.Context(), confirmWait)
	defer cancel()
	for {
		news := l.news()
		if slices.Contains(l.identity.Revoked(), entry) {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		select {
		case <-news:
		case <-ctx.Done():
			http.Error(w, "this server has not confirmed that revocation", http.StatusConflict)
			return
		}
	}
}

// Unconfirmed asks the servers at addrs about a revocation. It returns those that have not
// confirmed it, or do not answer.
func Unconfirmed(
	ctx context.Context, transport http.RoundTripper, entry trust.Revocation, addrs []string,
) []string {
	query := url.Values{"entry": {string(entry)}}.Encode()
	left := slices.Clone(addrs)
	var asking errgroup.Group
	asking.SetLimit(serversAtOnce)
	for i, addr := range addrs {
		asking.Go(func() error {
			if hasConfirmed(ctx, transport, "http://"+addr+confirmedPath+"?"+query) {
				left[i] = ""
			}
			return nil
		})
	}
	_ = asking.Wait() // None of the calls returns an error.
	return slices.DeleteFunc(left, func(addr string) bool { return addr == "" })
}

func hasConfirmed(ctx context.Context, transport http.RoundTripper, target string) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusNoContent
}
