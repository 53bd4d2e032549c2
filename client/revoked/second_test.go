package revoked

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A member that gives no list is believed if it has the only address, and not if it has one of two.
func TestAMemberWithNoListCountsForItsAddress(t *testing.T) {
	for _, status := range []string{"403 Forbidden", "404 Not Found"} {
		for _, seeds := range [][]string{{"member:1"}, {"member:1", "dead:1"}} {
			synctest.Test(t, func(t *testing.T) {
				dial := func(ctx context.Context, addr string) (net.Conn, error) {
					if addr != "member:1" {
						return nil, net.ErrClosed
					}
					return dialMemberWith(ctx, 1, status, "")
				}
				tally := NewTally(seeds, func(_, _ []string) {})
				home := Home{Cluster: func() uint64 { return 1 }}
				w := Watch(t.Context(), tally, home, dial, true)
				time.Sleep(time.Minute)
				if err := w.CheckSecond(); (err == nil) != (len(seeds) == 1) {
					t.Errorf("with %s, and the seeds %v, the error is %v", status, seeds, err)
				}
			})
		}
	}
}

// A Router's only address is a relay that has no member at first. Later it names the members,
// which answer directly, but are at no seed.
func TestASecondWordIsSoughtAgainThroughARelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isUp atomic.Bool
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "relay:1" {
				return nil, errNoMember
			}
			if !isUp.Load() {
				return nil, net.ErrClosed
			}
			return dialNamed(ctx, addr, 1, "200 OK", `{"cluster": "1"}`)
		}
		tunnel := func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx, "a:1") }
		home := Home{Cluster: func() uint64 { return 1 }, Tunnel: tunnel}
		tally := NewTally([]string{"relay:1"}, func(_, _ []string) {})
		w := Watch(t.Context(), tally, home, dial, false)
		time.Sleep(time.Minute)
		isUp.Store(true)
		w.Add("a:1", "b:1")
		time.Sleep(3 * retryPause)
		if err := w.CheckSecond(); err != nil {
			t.Error(err)
		}
	})
}
