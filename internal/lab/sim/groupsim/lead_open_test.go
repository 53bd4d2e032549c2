package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// Timestamps are on time until the first restore, and the operator gives the true time to both.
func TestABackupFromATimeOfSlowClocksSendsNoTimeBack(t *testing.T) {
	knownbug.Expect(t, "slow-clock-backup-sends-time-back", "P1")
	play(t, 3, func(s scene) {
		s.checker.margin = 2 * testLead
		s.skewMembers(2, -testLead)
		s.Run(2 * time.Second)
		first := s.Leader().node.State()
		s.skewMembers(0, 0)
		s.Run(2 * time.Second)
		second := s.Leader().node.State()
		s.restoreWithoutRoll(first)
		s.restoreWithoutRoll(second)
	})
}

func TestMembersThatWereCutOffBringNoLeadBack(t *testing.T) {
	knownbug.Expect(t, "cut-members-throw-time-ahead", "time has jumped")
	s := scene{New(1, 5), t}
	s.moveInAhead(9 * time.Second)
	s.mustServe(5 * time.Second)
	s.Run(3 * time.Second)
	leader := s.Leader()
	var others []*Member
	for _, m := range s.Members {
		if m != leader {
			others = append(others, m)
		}
	}
	s.Isolate(others[:2]...)
	s.Run(3 * time.Minute)
	before := s.Drift()
	leader.Kill()
	others[3].Kill()
	s.Heal()
	s.mustServe(time.Minute)
	s.Run(6 * time.Second)
	if jump := s.Drift() - before; jump > 1500*time.Millisecond {
		t.Fatalf("time has jumped ahead by %v", jump)
	}
}
