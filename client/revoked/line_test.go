package revoked

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Members a and b answer over sessions. The process wants none with c, which is listed as down.
func TestAPollMakesItsOwnConnectionOnlyWhereNoSessionIsWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connect := func(ctx context.Context, addr string) (net.Conn, error) {
			return dialNamed(ctx, addr, 1, `{"cluster": "1"}`)
		}
		lines := map[string]Line{"failing:1": {IsWanted: true, HasFailed: true}}
		for _, addr := range []string{"a:1", "b:1"} {
			session := newTransport(t.Context(), connect, addr)
			defer session.CloseIdleConnections()
			lines[addr] = Line{IsWanted: true, IsOpen: true, Carrier: session}
		}
		var ownToC atomic.Int32
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != "c:1" {
				t.Errorf("a poll makes its own connection to %s", addr)
			}
			ownToC.Add(1)
			return connect(ctx, addr)
		}
		home := Home{
			Cluster: func() uint64 { return 1 }, Line: func(a string) Line { return lines[a] },
		}
		tally := NewTally(Seeds{Addrs: []string{"a:1", "b:1", "failing:1"}}, func(_, _ []string) {})
		w := Watch(t.Context(), tally, home, dial, false)
		time.Sleep(time.Second)
		w.Add("c:1")
		time.Sleep(spareWait/2 - time.Second)
		if err := w.CheckSecond(); err != nil || ownToC.Load() > 0 {
			t.Errorf("it has made %d connections, and the error is %v", ownToC.Load(), err)
		}
		time.Sleep(2 * spareWait)
		if ownToC.Load() != 1 {
			t.Errorf("a member that a thief lists as down is called %d times", ownToC.Load())
		}
	})
}
