package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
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
	if _, _, err := r.ask(ctx, stranger, []byte("k")); err == nil {
		t.Error("a route was taken from another cluster")
	}
}
