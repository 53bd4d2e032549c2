package groupsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// Two founders keep their first --peers, and the third has been restarted with a later one.
func TestMembersKeepTheirPeersThroughAnyNumberOfLaterLists(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.growToFive(a)
		s.restartWithAllPeers(c)
		addr := s.addMember().listed().Addr // Nothing is ever started there.
		change := func(do func(*leadership.Node, leadership.Time) error) {
			s.Leader().Do(func(n *leadership.Node, now leadership.Time) {
				if err := do(n, now); err != nil {
					t.Fatal(err)
				}
			})
			s.Run(50 * time.Millisecond)
		}
		for i := range 70 {
			spare := fmt.Sprint("spare", i)
			change(func(n *leadership.Node, now leadership.Time) error {
				return n.AddMember(now, 0, spare, addr)
			})
			change(func(n *leadership.Node, now leadership.Time) error {
				return n.RemoveMember(now, 0, spare)
			})
		}
		s.Run(5 * time.Second)
		for _, m := range []*Member{b, c} {
			m.PutBackDisk(leadership.Log{})
			s.powerCut(m)
			s.Run(5 * time.Second)
			if m.damaged {
				t.Fatalf("%s is not admitted with the --peers that it has had all along", m.name)
			}
		}
		s.mustServe(time.Second)
	})
}
