package groupsim

import (
	"math/bits"
	"testing"
	"time"
)

// cutLinks says which member's messages to which other are lost.
type cutLinks [5][5]bool

// everyCutWithAMajority lists the patterns of failed links in which some majority can all reach
// each other. Links fail one way among three members, and both ways among five.
func everyCutWithAMajority(size int) (patterns []cutLinks) {
	var links [][2]int
	for from := range size {
		for to := range size {
			if from < to || (from > to && size == 3) {
				links = append(links, [2]int{from, to})
			}
		}
	}
	for pattern := range 1 << len(links) {
		var cut cutLinks
		for i, link := range links {
			if pattern>>i&1 == 1 {
				cut[link[0]][link[1]] = true
				cut[link[1]][link[0]] = cut[link[1]][link[0]] || size == 5
			}
		}
		if cut.leavesAMajority(size) {
			patterns = append(patterns, cut)
		}
	}
	return patterns
}

func (cut cutLinks) leavesAMajority(size int) bool {
	for set := range uint(1) << size {
		connected := bits.OnesCount(set) > size/2
		for from := range size {
			for to := range size {
				inSet := set>>from&1 == 1 && set>>to&1 == 1
				connected = connected && !(inSet && cut[from][to])
			}
		}
		if connected {
			return true
		}
	}
	return false
}

func TestEveryLastingPartition(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		for number, cut := range everyCutWithAMajority(size) {
			w := New(uint64(number), size)
			w.Serves(time.Second)
			w.Run(300 * time.Millisecond)
			for from := range size {
				for to := range size {
					if cut[from][to] {
						w.Cut(w.Members[from], w.Members[to])
					}
				}
			}
			w.Run(2 * time.Second)
			settled := w.checker.newest
			w.Run(2 * time.Second)
			if !w.Serves(100*time.Millisecond) || w.checker.newest != settled ||
				w.Violations() != nil {
				t.Errorf("%d members, cuts %v: terms %v to %v, %v",
					size, cut, settled, w.checker.newest, w.Violations())
			}
		}
	}
}
