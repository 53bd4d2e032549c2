package planner

import (
	"math/rand/v2"
	"testing"
)

// By the max-flow min-cut theorem, the shortfall is the most by which any set of claims exceeds the
// room on all their nodes.
func TestTheShortfallIsThatOfTheWorstSetOfClaims(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		room := map[*node]int64{}
		claims := make([]claim, 5)
		for range 5 {
			n := new(node)
			room[n] = random.Int64N(10)
			for i := range claims {
				if random.IntN(5) < 2 {
					claims[i].nodes = append(claims[i].nodes, n)
				}
			}
		}
		for i := range claims {
			claims[i].bytes = random.Int64N(10)
		}
		var want int64
		for set := range 1 << len(claims) {
			want = max(want, excessOf(claims, set, room))
		}
		if got := shortfall(claims, func(n *node) int64 { return room[n] }); got != want {
			t.Fatalf("the shortfall is %d, and not %d", got, want)
		}
	}
}

// excessOf is for the claims whose bits are in set.
func excessOf(claims []claim, set int, room map[*node]int64) (excess int64) {
	isUsed := map[*node]bool{}
	for i, c := range claims {
		if set&(1<<i) == 0 {
			continue
		}
		excess += c.bytes
		for _, n := range c.nodes {
			isUsed[n] = true
		}
	}
	for n := range isUsed {
		excess -= room[n]
	}
	return excess
}
