package leadership

import (
	"fmt"
	"strings"
	"testing"
)

func TestAMemberThatBreaksAnInvariantStops(t *testing.T) {
	for says, breakIt := range map[string]func(*Node){
		"never both":   func(n *Node) { n.rejoin = new(rejoin) },
		"not verified": func(n *Node) { n.diskState = Stale },
		"it has won":   func(n *Node) { n.hardState.Term++ },
		"neither lead": func(n *Node) {
			leading := n.leading
			n.resign(Unverified)
			n.leading = leading
		},
	} {
		t.Run(says, func(t *testing.T) {
			_, leader, _ := settledPair(t)
			breakIt(leader)
			defer func() {
				if why := fmt.Sprint(recover()); !strings.Contains(why, says) {
					t.Errorf("the member did not stop for that reason: %s", why)
				}
			}()
			leader.react()
		})
	}
}
