package roll

import (
	"fmt"
	"testing"

	"github.com/ledgerline/meridian/internal/outage"
)

// Each of three machines runs four nodes, and the first has all the present keepers.
func TestNoneOfThreeMachinesHasHalfOfTheKeepers(t *testing.T) {
	var nodes []Node
	for i := range uint64(12) {
		nodes = append(nodes, Node{ID: i + 1, Holder: fmt.Sprint(i), Machine: fmt.Sprint(i / 4)})
	}
	keepers := spread(nodes, []uint64{1, 2, 3, 4}, outage.Needs{})
	for machine, count := range countBy(keepers, func(n Node) string { return n.Machine }) {
		if 2*count >= len(keepers) {
			t.Errorf("machine %s has %d of %d keepers", machine, count, len(keepers))
		}
	}
}
