package client

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// fakeMember lists these members, or else itself. An empty cluster stands for an earlier build.
func fakeMember(t *testing.T, cluster, members string) (server *httptest.Server, addr string) {
	server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cluster != "" {
			w.Header().Set(clusterHeader, cluster)
		}
		switch {
		case r.URL.Path != "/route/v1/members":
			io.WriteString(w, `{"id":1,"replicas":[{"id":2,"node":3,"addr":"a:1"}]}`)
		case members == "":
			io.WriteString(w, r.Host)
		default:
			io.WriteString(w, members)
		}
	}))
	t.Cleanup(server.Close)
	return server, server.Listener.Addr().String()
}

// Seeds of an earlier build cast no vote. If they are replaced, and not upgraded, none ever will.
func TestARouterOutlivesSeedsOfAnEarlierBuild(t *testing.T) {
	_, successor := fakeMember(t, "7", "")
	seed, seedAddr := fakeMember(t, "", successor)
	r, err := NewRouter([]string{seedAddr})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for !slices.Contains(r.addrs(), successor) && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	seed.Close()
	route, err := r.Locate(ctx, []byte("k"))
	if err != nil || route.Cluster != 7 {
		t.Fatalf("got the route %+v, and the error %v", route, err)
	}
	_, stranger := fakeMember(t, "8", "")
	if _, _, err := r.ask(ctx, stranger, routeQuery{key: []byte("k")}, nil); err == nil {
		t.Error("a route was taken from another cluster")
	}
}

// The seed is retired, and its address goes to something else.
func TestARouterOutlivesWhateverTakesItsSeedsAddress(t *testing.T) {
	for name, stranger := range map[string]func() (*http.Response, error){
		"another certificate": func() (*http.Response, error) {
			return nil, &tls.CertificateVerificationError{Err: io.EOF}
		},
		"a server that forbids all": func() (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody}, nil
		},
	} {
		_, successor := fakeMember(t, "7", "")
		const seed = "seed:1"
		r := &Router{seeds: []string{seed}, scheme: "http"}
		r.cluster = fastlane.NewClusterChoice(r.seeds)
		r.lookupOrder.first = seed
		r.members.Store(&[]string{successor})
		r.http = &http.Client{Transport: roundTrip(func(q *http.Request) (*http.Response, error) {
			if q.URL.Host == seed {
				return stranger()
			}
			time.Sleep(50 * time.Millisecond)
			return http.DefaultTransport.RoundTrip(q)
		})}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := r.fetch(ctx, routeQuery{key: []byte("k")}); err != nil {
			t.Errorf("with %s there, a lookup fails: %v", name, err)
		}
	}
}

type roundTrip func(*http.Request) (*http.Response, error)

func (f roundTrip) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }
