package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// world is a name server and a network, in simulated time. An address whose name begins with "dead"
// drops all packets, one that begins with "far" answers after 400 ms, and any other at once.
type world struct {
	*name
	answer  atomic.Pointer[answer]
	lookups atomic.Int64
	open    atomic.Int64
}

type answer struct {
	delay time.Duration
	ips   []string
}

const never = time.Hour

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := new(world)
		w.name = newNames(w.lookUp).find("a.test")
		test(t, w)
		time.Sleep(2 * lookupTime)
		before := w.lookups.Load()
		time.Sleep(2 * lookupTime)
		if w.lookups.Load() != before || w.open.Load() != 0 {
			t.Errorf("%d lookups follow the last use, and %d connections are left open",
				w.lookups.Load()-before, w.open.Load())
		}
	})
}

func (w *world) answers(delay time.Duration, ips ...string) { w.answer.Store(&answer{delay, ips}) }

func (w *world) lookUp(_ context.Context, host string) ([]string, error) {
	const resolverTimeout = 10 * time.Second
	w.lookups.Add(1)
	a := w.answer.Load()
	time.Sleep(min(a.delay, resolverTimeout))
	if a.delay > resolverTimeout || len(a.ips) == 0 {
		return nil, &net.DNSError{Err: "no answer", Name: host}
	}
	return a.ips, nil
}

type fakeConn struct {
	net.Conn
	world  *world
	ip     string
	closed atomic.Bool
}

type fakeSocket struct{ syscall.RawConn }

func (fakeSocket) Control(func(uintptr)) error { return nil }

func (c *fakeConn) SyscallConn() (syscall.RawConn, error) {
	if c.closed.Load() {
		return nil, net.ErrClosed
	}
	return fakeSocket{}, nil
}

func (c *fakeConn) Close() error {
	if !c.closed.Swap(true) {
		c.world.open.Add(-1)
	}
	return nil
}

// try dials for at most 1 s, as members do.
func (w *world) try() (*fakeConn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn, err := w.dial(ctx, "1", func(ctx context.Context, addr string) (net.Conn, error) {
		if strings.HasPrefix(addr, "dead") {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		if strings.HasPrefix(addr, "far") {
			time.Sleep(400 * time.Millisecond)
		}
		w.open.Add(1)
		return &fakeConn{world: w, ip: strings.TrimSuffix(addr, ":1")}, nil
	})
	made, _ := conn.(*fakeConn)
	return made, err
}

func (w *world) mustReach(t *testing.T, ip string, within time.Duration) *fakeConn {
	t.Helper()
	began := time.Now()
	for {
		conn, err := w.try()
		if time.Since(began) > within {
			t.Fatalf("%s was not reached within %v: %v", ip, within, err)
		}
		if err == nil && conn.ip != ip {
			t.Fatalf("reached %s, and not %s", conn.ip, ip)
		}
		if err == nil {
			return conn
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestAKnownHostIsReachedWhileItsLookupsFail(t *testing.T) {
	for _, delay := range []time.Duration{0, never} {
		inWorld(t, func(t *testing.T, w *world) {
			w.answers(0, "old")
			w.mustReach(t, "old", 0).Close()
			w.answers(delay)
			for range 100 {
				time.Sleep(time.Second)
				w.mustReach(t, "old", freshWait).Close()
			}
		})
	}
}

func TestALookupThatIsSlowerThanAnyDialIsStillUsed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answers(5*time.Second, "live")
		_, err := w.try()
		var failure *net.OpError
		var lookup *net.DNSError
		if !errors.As(err, &failure) || failure.Op != "dial" || !errors.As(err, &lookup) {
			t.Errorf("the error does not say that a dial's lookup failed: %v", err)
		}
		w.mustReach(t, "live", 4100*time.Millisecond).Close()
	})
}

func TestAHealthyNameServerIsBelievedAtOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answers(time.Millisecond, "old")
		confirmed := w.mustReach(t, "old", time.Millisecond)
		defer confirmed.Close()
		time.Sleep(minPause)
		w.answers(time.Millisecond, "new")
		w.mustReach(t, "new", time.Millisecond).Close()
		if confirmed.closed.Load() {
			t.Error("a connection was closed although a lookup had given its address")
		}
	})
}

func TestAProvisionalConnectionEndsOnlyIfTheHostHasMoved(t *testing.T) {
	for _, now := range []string{"old", "new"} {
		inWorld(t, func(t *testing.T, w *world) {
			w.answers(0, "old")
			w.mustReach(t, "old", 0).Close()
			time.Sleep(minPause)
			w.answers(0)
			conn := w.mustReach(t, "old", 0)
			defer conn.Close()
			time.Sleep(time.Minute)
			w.answers(0, now)
			time.Sleep(maxPause + time.Millisecond)
			if conn.closed.Load() != (now == "new") {
				t.Errorf("the host is at its %s address, and closed is %v", now, conn.closed.Load())
			}
		})
	}
}

func TestDeadAddressesAreGotPastAndThenAvoided(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answers(0, "dead", "far", "live")
		w.mustReach(t, "live", 2*headStart).Close()
		time.Sleep(time.Minute)
		w.mustReach(t, "live", 0).Close()

		time.Sleep(time.Minute)
		w.answers(0, "dead1", "dead2", "dead3", "dead4", "dead5", "dead6", "dead7", "last")
		w.mustReach(t, "last", 2*time.Second).Close()
	})
}

func TestAMissingNameIsSeldomAskedForAndSoonFoundAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answers(time.Millisecond)
		var callers sync.WaitGroup
		for range 10 {
			callers.Go(func() {
				for began := time.Now(); time.Since(began) < 2*time.Minute; {
					w.try()
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
		callers.Wait()
		if w.lookups.Load() > 60 {
			t.Errorf("%d lookups in two minutes", w.lookups.Load())
		}
		w.answers(0, "back")
		w.mustReach(t, "back", maxPause+freshWait).Close()
	})
}

func TestTheTableOfNamesIsBounded(t *testing.T) {
	table := newNames(nil)
	for i := range 2 * maxNames {
		table.find(fmt.Sprint("host", i))
	}
	if len(table.byHost) > maxNames {
		t.Errorf("it holds %d names", len(table.byHost))
	}
}

func TestARealSocketIsDialledByNameAndKnownToBeClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	conn, err := Dialer{}.Dial(t.Context(), "localhost:"+port)
	if err != nil {
		t.Fatal(err)
	}
	made := attempt{conn: conn.(*net.TCPConn)}
	before := made.isClosed()
	conn.Close()
	if before || !made.isClosed() {
		t.Errorf("isClosed is %v before Close, and %v after it", before, made.isClosed())
	}
}

func TestANameThatWasForeseenOutlastsDNS(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answers(never)
		w.lookUpIfUnknown()
		time.Sleep(time.Minute)
		w.answers(time.Millisecond, "one")
		for range 3 {
			w.lookUpIfUnknown()
			time.Sleep(time.Minute)
		}
		if lookups := w.lookups.Load(); lookups != 2 {
			t.Errorf("it was looked up %d times", lookups)
		}
		w.answers(never)
		if _, err := w.addresses(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
