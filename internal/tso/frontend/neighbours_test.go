package frontend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

func TestFrontendsGiveUpLoopsOnlyWhileTheyShareCores(t *testing.T) {
	here := func(count int) []string { return slices.Repeat([]string{"10.0.0.1"}, count) }
	for name, c := range map[string]struct {
		hosts []string
		waits time.Duration
		want  int
	}{
		"on other machines":  {[]string{"10.0.0.1", "10.0.0.2", "c"}, announceEvery, 4},
		"pinned apart":       {here(3), announceEvery / 10, 4},
		"two that have room": {here(2), announceEvery, 4},
		"three":              {here(3), announceEvery, 3},
		"three on loopback":  {[]string{"127.0.0.1", "127.0.0.2", "[::1]"}, announceEvery, 3},
		"a liar's hundred":   {here(100), announceEvery, 2},
	} {
		var roster []fastlane.Frontend
		for port, host := range c.hosts {
			addr := fmt.Sprint(host, ":", port)
			roster = append(roster, fastlane.Frontend{Addr: addr, Messages: 9})
		}
		var total time.Duration
		waited := func() time.Duration {
			total += c.waits
			return total
		}
		n := neighbours{cores: 10, loops: 4}
		n.review(roster[0], roster, waited)
		n.review(roster[0], roster, waited)
		c.waits = 0 // That is the effect of giving up loops, and must not undo it.
		if got := n.review(roster[0], roster, waited); got != c.want {
			t.Errorf("%s: %d loops, and not %d", name, got, c.want)
		}
		if got := n.review(roster[0], roster[:2], waited); got != 4 {
			t.Errorf("%s: only %d loops once a single neighbour is left", name, got)
		}
	}
}
