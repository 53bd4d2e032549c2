package client

import (
	"context"
	"fmt"
	"log"
	"testing"
)

func TestCacheKeepsTheNewestRoutesAndNeverOverlaps(t *testing.T) {
	r, _ := NewRouter([]string{"unused:1"})
	remember := func(start, end string, version uint64) *Route {
		route := &Route{Start: []byte(start), End: []byte(end)}
		route.Epoch.Version = version
		r.remember(route)
		return route
	}
	expect := func(want string) {
		t.Helper()
		var got string
		for _, route := range r.routes.Items() {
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
	if r.cached([]byte("c")) != nil || r.cached([]byte("z")) == nil {
		t.Fatal("found a route in a gap, or none in the last range")
	}
}

func FuzzParseRoute(f *testing.F) {
	f.Add([]byte(`{"id":1,"start":"YQ==","epoch":{"version":1},"replicas":[{"id":2,"node":3,"addr":"a:1"}]}`), []byte("k"))
	f.Fuzz(func(t *testing.T, body, key []byte) {
		r, _ := NewRouter([]string{"unused:1"})
		if route, err := parseRoute(body, key); err == nil {
			if r.remember(route); r.cached(key) != route {
				t.Fatalf("%+v is not the route to %q", route, key)
			}
		}
	})
}

func ExampleRouter_Do() {
	router, err := NewRouter([]string{"127.0.0.1:2379"})
	if err != nil {
		log.Fatal(err)
	}
	defer router.Close()
	err = router.Do(context.Background(), []byte("account/7"), func(route *Route) error {
		// Send the request here. If the storage node refuses the route, return ErrStaleRoute.
		fmt.Println("range", route.Range, "is led from", route.Replicas[0].Addr)
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
}
