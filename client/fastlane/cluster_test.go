package fastlane

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheSeedsChooseTheCluster(t *testing.T) {
	const (
		own   = 1
		other = 2
	)
	type answer struct {
		after time.Duration
		// cluster is zero for a seed that fails.
		cluster uint64
		relay   bool
	}
	never := answer{after: time.Hour}
	soon := 100 * time.Millisecond
	for name, c := range map[string]struct {
		seeds []answer
		want  uint64
		at    time.Duration
	}{
		"the first answer is outvoted": {
			[]answer{{0, other, false}, {soon, own, false}, {soon, own, false}}, own, soon,
		},
		"a majority waits for nobody": {[]answer{{0, own, false}, {0, own, false}, never}, own, 0},
		"failed seeds cost no time":   {[]answer{{0, own, false}, {}, {}}, own, 0},
		"silent seeds cost a second":  {[]answer{{0, own, false}, never, never}, own, time.Second},
		"a tie": {
			[]answer{{0, other, false}, {soon, own, false}, never}, 0, 0,
		},
		"a late seed ends a tie": {
			[]answer{{0, other, false}, {0, own, false}, {5 * time.Second, own, false}},
			own, 5 * time.Second,
		},
		"a relay cannot make a tie": {[]answer{{0, other, true}, {soon, own, false}}, own, soon},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				addrs := strings.Split("abc"[:len(c.seeds)], "")
				choice := NewClusterChoice(addrs)
				for i, a := range c.seeds {
					timer := time.AfterFunc(a.after, func() {
						if a.cluster == 0 {
							choice.Failed(addrs[i])
						} else if choice.Vote(t.Context(), addrs[i], a.cluster, a.relay) == nil &&
							choice.Chosen() == 0 {
							t.Error("a vote has returned before the choice")
						}
					})
					defer timer.Stop()
				}
				time.Sleep(c.at)
				synctest.Wait()
				inTime := choice.Chosen()
				time.Sleep(time.Minute)
				if inTime != c.want || choice.Chosen() != c.want {
					t.Errorf("chose %d after %v, and %d in the end; want %d",
						inTime, c.at, choice.Chosen(), c.want)
				}
			})
		})
	}
}
