package revoked

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A member's thief at a seed could fetch two admissions from another cluster of the same authority.
func TestAdmissionsAreAFirstWordOnlyThroughASeedThatIsARelay(t *testing.T) {
	for _, c := range []struct {
		contact           string
		isByRelay, isWord bool
	}{{"seed:1", true, true}, {"seed:1", false, false}, {"other:1", true, false}} {
		synctest.Test(t, func(t *testing.T) {
			dial := func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
			tally := NewTally(Seeds{Addrs: []string{"seed:1"}}, func(_, _ []string) {})
			w := Watch(t.Context(), tally, Home{Cluster: func() uint64 { return 0 }}, dial, true)
			for i, name := range []string{"a", "b"} {
				word := Word{Answer{Cluster: 1}, member(name, int64(i+1)), time.Now()}
				w.Overhear(Hearsay{Word: word, Contact: c.contact, IsByRelay: c.isByRelay})
			}
			if (w.CheckSecond() == nil) != c.isWord {
				t.Errorf("the admissions are misjudged: %+v", c)
			}
		})
	}
}
