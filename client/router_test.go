package client

import (
	"fmt"
	"testing"
)

func TestCacheKeepsTheNewestRoutesAndNeverOverlaps(t *testing.T) {
	r, _ := NewRouter([]string{"127.0.0.1:1"})
	defer r.Close()
	remember := func(start, end string, version uint64) *Route {
		route := &Route{Start: []byte(start), End: []byte(end)}
		route.Epoch.Version = version
		r.remember(route)
		return route
	}
	expect := func(want string) {
		t.Helper()
		var got string
		for _, route := range r.routes.entries.Items() {
			got += fmt.Sprintf("[%s,%s)", route.Start, route.End)
		}
		if got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	remember("", "c", 1)
	old := remember("c", "m", 1)
	remember("m", "", 1)
	remember("f", "m", 2)
	expect("[,c)[f,m)[m,)")
	remember("c", "m", 1)
	current := remember("c", "f", 2)
	r.Forget(old)
	expect("[,c)[c,f)[f,m)[m,)")
	r.Forget(current)
	remember("f", "", 3)
	expect("[,c)[f,)")
	if r.fromCache([]byte("c")) != nil || r.fromCache([]byte("z")) == nil {
		t.Fatal("found a route in a gap, or none in the last range")
	}
}

func FuzzParseRoute(f *testing.F) {
	const answer = `{"id":1,"start":"YQ==","epoch":{"version":1},` +
		`"replicas":[{"id":2,"node":3,"addr":"a:1"}]}`
	f.Add([]byte(answer), []byte("k"))
	f.Fuzz(func(t *testing.T, body, key []byte) {
		r, _ := NewRouter([]string{"127.0.0.1:1"})
		defer r.Close()
		if route, err := parseRoute(body, key); err == nil {
			r.remember(route)
			if r.fromCache(key) != route {
				t.Fatalf("%+v is not the route to %q", route, key)
			}
		}
	})
}
