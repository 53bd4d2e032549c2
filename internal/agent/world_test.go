package agent

import (
	"bufio"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fake"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/holds"
)

const testCluster = 77

// world is an agent on a cluster in memory.
type world struct {
	fake.Oracle
	*fake.Router
	agent *Agent
	holds holds.Set
	// These count the agent's calls, and the timestamps that it has asked for.
	calls, taken, forgotten atomic.Int64
	// stuck is a key whose lookup never ends.
	stuck string
}

func newWorld() *world {
	w := &world{Router: fake.NewRouter("node-1:1", "node-2:1"), stuck: "stuck"}
	w.agent = New(w, w)
	return w
}

func (w *world) Cluster() uint64                       { return testCluster }
func (w *world) Hold(ts client.Timestamp) *client.Hold { return w.holds.Add(ts) }

func (w *world) Timestamps(ctx context.Context, count int) (client.Timestamp, error) {
	w.calls.Add(1)
	w.taken.Add(int64(count))
	return w.Oracle.Timestamps(ctx, count)
}

func (w *world) Locate(ctx context.Context, key []byte) (*client.Route, error) {
	if string(key) == w.stuck {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return w.Router.Locate(ctx, key)
}

func (w *world) Forget(route *client.Route) {
	w.forgotten.Add(1)
	w.Router.Forget(route)
}

func (w *world) Refresh(ctx context.Context, key []byte) (*client.Route, error) {
	cached, err := w.Router.Locate(ctx, key)
	if err != nil {
		return nil, err
	}
	w.Router.Forget(cached)
	return w.Router.Locate(ctx, key)
}

// caller is the far end of a session.
type caller struct {
	net.Conn
	t  testing.TB
	in frameReader
}

// pipeEnd has its writers take turns on a channel. They would otherwise wait for a mutex in the
// pipe, during which simulated time stands still.
type pipeEnd struct {
	net.Conn
	turn chan struct{}
}

func (p pipeEnd) Write(b []byte) (int, error) {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	return p.Conn.Write(b)
}

// pipe has no buffer.
func pipe() (near, far net.Conn) {
	near, far = net.Pipe()
	return near, pipeEnd{far, make(chan struct{}, 1)}
}

// connect opens a session as the caller with this process ID.
func (w *world) connect(t testing.TB, process int32) *caller {
	near, far := pipe()
	allowance, leave, err := w.agent.callers.join(process)
	must(t, err)
	go func() {
		defer leave()
		w.agent.serveSession(t.Context(), far, allowance)
	}()
	return greet(t, near)
}

func opening() []byte {
	return appendFrame([]byte(fastlane.Magic), fastlane.Frame{Kind: fastlane.Hello})
}

func greet(t testing.TB, conn net.Conn) *caller {
	t.Cleanup(func() { conn.Close() })
	c := &caller{conn, t, frameReader{bufio.NewReader(conn)}}
	_, err := c.Write(opening())
	must(t, err)
	if cluster, _ := c.expect(fastlane.Welcome).Number(); cluster != testCluster {
		t.Fatalf("welcomed to cluster %d", cluster)
	}
	c.expect(fastlane.Roster)
	return c
}

// send writes frames together.
func (c *caller) send(frames ...fastlane.Frame) {
	c.t.Helper()
	_, err := c.Write(encode(frames...))
	must(c.t, err)
}

func (c *caller) expect(kind fastlane.Kind) fastlane.Frame {
	c.t.Helper()
	f, err := c.in.next()
	if err != nil || f.Kind != kind {
		c.t.Fatalf("expected kind %d, and got kind %d with %q: %v", kind, f.Kind, f.Body, err)
	}
	return f
}

func (c *caller) timestamp() client.Timestamp {
	c.t.Helper()
	c.send(askFor(1, 1))
	last, _ := c.expect(fastlane.Answer).Number()
	return client.Timestamp(last)
}

// result returns the whole answer to a lookup.
func (c *caller) result() (answer []byte) {
	c.t.Helper()
	for {
		part := c.expect(fastlane.Result).Body
		answer = append(answer, part[1:]...)
		if part[0] == 1 {
			return answer
		}
	}
}

func encode(frames ...fastlane.Frame) (b []byte) {
	for _, f := range frames {
		b = appendFrame(b, f)
	}
	return b
}

func askFor(serial uint64, count uint32) fastlane.Frame {
	return fastlane.Frame{Kind: fastlane.Ask, Serial: serial, Body: le.AppendUint32(nil, count)}
}

func lookupOf(serial uint64, keys ...string) fastlane.Frame {
	f := fastlane.Frame{Kind: fastlane.Lookup, Serial: serial}
	for _, key := range keys {
		f.Body = fastlane.AppendKey(f.Body, []byte(key))
	}
	return f
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
