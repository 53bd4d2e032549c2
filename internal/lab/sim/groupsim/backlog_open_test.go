package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// Where a link drops large packets, the backlog is of the leader's own making, and never ends.
func TestABacklogDoesNotKeepAnUncallableLeaderForEver(t *testing.T) {
	knownbug.Expect(t, "backlog-keeps-uncallable-leader", "no other member leads")
	play(t, 3, func(s scene) {
		leader := s.leaderWithABacklog()
		s.failCalls(func(_, to *Member) bool { return to == leader })
		s.mustLoseTheLead(leader, time.Minute)
	})
}
