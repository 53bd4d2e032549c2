package fastlane

import (
	"bytes"
	"testing"
	"time"
)

// FuzzRoutes takes its input as a leader's routes, and then as the body of Routes.
func FuzzRoutes(f *testing.F) {
	route := AppendRoute(nil, 1, 2, 3, []byte("start"), []byte("end"), 1)
	route = AppendReplica(route, 4, 5, "node:1")
	f.Add(append([]byte{NoRoute}, route...))
	f.Add(bytes.Repeat(route, 100))
	f.Add(AppendRoute(nil, 1, 2, 3, nil, nil, 1<<30))
	f.Fuzz(func(t *testing.T, input []byte) {
		answer := append(BeginLookupAnswer(nil, LookupAnswered), input...)
		body := AppendRoutes(nil, 70*time.Millisecond, answer)
		call := &openCall{done: make(chan struct{})}
		c := &Calls{open: map[uint64]*openCall{1: call, 2: {done: make(chan struct{})}}}
		c.errands = new(errands)
		c.TakeRoutes(Frame{Serial: 1, Body: body})
		c.TakeRoutes(Frame{Serial: 1, Body: input}) // A second answer changes nothing.
		routes, err := routesIn(call.result, nil)
		_, whole := wholeRoutes(routes)
		_, wholeInput := wholeRoutes(input)
		switch {
		case err != nil || len(body) > MaxDatagramBody || !bytes.HasPrefix(input, routes):
			t.Fatalf("%x became %x: %v", input, body, err)
		case whole != len(routes):
			t.Fatalf("a route of %x is cut off", routes)
		case len(answer) < MaxDatagramBody && whole != wholeInput:
			t.Fatalf("%x ends needlessly early", routes)
		case c.Backlog() != 70*time.Millisecond && time.Since(c.backlogAt) < BacklogNoticeTime:
			t.Fatalf("the backlog is %v", c.Backlog())
		}
		c.TakeRoutes(Frame{Serial: 2, Body: input})
		if body := AppendRoutes(nil, time.Hour, input); len(body) > MaxDatagramBody {
			t.Fatalf("an answer of any kind became %d bytes", len(body))
		}
	})
}
