package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func (s scene) leaderWithABacklog() *Member {
	s.Leader().Do(func(n *leadership.Node, _ leadership.Time) { n.ObserveBacklog(true) })
	s.Run(time.Second)
	return s.Leader()
}

func TestALeaderWithABacklogOutlastsAPauseForWhichTimestampsDoNotWait(t *testing.T) {
	for _, size := range []int{3, 5} {
		play(t, size, func(s scene) {
			leader := s.leaderWithABacklog()
			before := s.checker.newest
			leader.Freeze(300*time.Millisecond, false)
			for range 10 {
				s.mustServe(30 * time.Millisecond)
				s.Run(40 * time.Millisecond)
			}
			s.Run(2 * time.Second)
			if s.checker.newest != before || s.Holder() != leader {
				t.Error("the pause has cost the leader its office")
			}
		})
	}
}

func TestALeaderWithABacklogStaysThoughCallsToItFail(t *testing.T) {
	play(t, 3, func(s scene) {
		leader := s.leaderWithABacklog()
		s.failCalls(func(_, to *Member) bool { return to == leader })
		s.keepsServing(5*time.Second, func() {})
	})
}

func TestALeaderWithABacklogIsStillReplaced(t *testing.T) {
	play(t, 3, func(s scene) {
		s.leaderWithABacklog().Freeze(time.Minute, false)
		s.mustLead(500 * time.Millisecond)
	})
	play(t, 3, func(s scene) {
		s.leaderWithABacklog().Crash()
		s.mustLead(100 * time.Millisecond)
	})
}

func TestThePatienceWithABacklogIsNeeded(t *testing.T) {
	mutant.Caught(t, "./internal/lab/sim/groupsim", "TestALeaderWithABacklogOutlasts", "its office",
		mutant.Edit{
			File: "internal/consensus/leadership/backlog.go",
			Old:  "return backlogPatience", New: "return 0",
		})
}
