package revoked

import (
	"context"
	"net"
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
