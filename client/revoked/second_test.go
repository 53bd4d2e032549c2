package revoked

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A group of one looks like a thief, so it is believed only if the operator has said so, and only
// at most of the addresses.
func TestOneNameIsASecondWordOnlyIfTheOperatorSaysSo(t *testing.T) {
	for _, c := range []struct {
		seeds      Seeds
		isBelieved bool
	}{
		{Seeds{Addrs: []string{"member:1"}}, false},
		{Seeds{Addrs: []string{"member:1", "member:2", "member:3"}}, false},
		{Seeds{Addrs: []string{"member:1"}, TrustsLoneMember: true}, true},
		{Seeds{Addrs: []string{"member:1", "member:2", "dead:1"}, TrustsLoneMember: true}, true},
		{Seeds{Addrs: []string{"member:1", "dead:1"}, TrustsLoneMember: true}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			dial := func(ctx context.Context, addr string) (net.Conn, error) {
				if addr == "dead:1" {
					return nil, net.ErrClosed
				}
				return dialMember(ctx, 1, `{"cluster": "1"}`)
			}
			tally := NewTally(c.seeds, func(_, _ []string) {})
			w := Watch(t.Context(), tally, Home{Cluster: func() uint64 { return 1 }}, dial, true)
			time.Sleep(time.Minute)
			err := w.CheckSecond()
			if (err == nil) != c.isBelieved {
				t.Errorf("one name is misjudged with %+v: the error is %v", c.seeds, err)
			}
			if err != nil && !strings.Contains(err.Error(), "--lone-member") {
				t.Errorf("the error does not name the option: %v", err)
			}
		})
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
			return dialNamed(ctx, addr, 1, `{"cluster": "1"}`)
		}
		var tunnels atomic.Int64
		tunnel := func(ctx context.Context, _ string) (net.Conn, error) {
			return dial(ctx, []string{"a:1", "b:1"}[tunnels.Add(1)%2])
		}
		home := Home{Cluster: func() uint64 { return 1 }, Tunnel: tunnel}
		tally := NewTally(Seeds{Addrs: []string{"relay:1"}}, func(_, _ []string) {})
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
