package groupsim

import (
	"fmt"
	"testing"
	"time"
)

// recoverUnawareOf loses the only voter of a new generation as soon as it serves, with any keepers.
// It then recovers at a member that has heard of neither, while every clock is a little slow,
// the operator's too.
func (s scene) recoverUnawareOf(first, second *Member, slowBy time.Duration) {
	s.t.Helper()
	s.mustServe(time.Second)
	first.Reboot()
	setDown(true, s.keepers...)
	s.nodesWallOffset = -slowBy
	second.WallOffset = -slowBy
	s.watchLag = slowBy
	second.Start()
	if err := s.outcomeOf(recoveryRun{asked: second, diskLost: s.keepers}); err != nil {
		s.t.Fatal(err)
	}
	s.mustServe(2 * time.Second)
}

func TestASecondRecoveryStartsAboveTheFirst(t *testing.T) {
	for _, slowBy := range []time.Duration{0, 500 * time.Millisecond, 9 * time.Second} {
		t.Run(fmt.Sprint("clocks slow by ", slowBy), func(t *testing.T) {
			play(t, 3, func(s scene) {
				a, b, c := s.three()
				b.Reboot()
				c.Reboot()
				s.Run(time.Second)
				s.runRecover(a)
				s.recoverUnawareOf(a, b, slowBy)
			})
		})
	}
}

// The first recovery goes by the roll, so it waits for no margin.
func TestARecoveryByTheClocksStartsAboveOneByTheRoll(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, c := s.three()
		b.Reboot()
		c.Reboot()
		s.Run(time.Minute)
		if err := s.outcomeOf(recoveryRun{asked: a}); err != nil {
			t.Fatal(err)
		}
		s.recoverUnawareOf(a, b, 2500*time.Millisecond)
	})
}

// The horizon is far ahead when the first recovery is planned, or is near, or has passed.
func TestARecoveryByTheRollLeavesTheNextItsWholeMargin(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 30 * time.Second, time.Minute} {
		t.Run(fmt.Sprint("after ", outage), func(t *testing.T) {
			playWithRoll(t, 3, 3, func(s scene) {
				a, b, c := s.three()
				b.Reboot()
				c.Reboot()
				s.Run(outage)
				if err := s.outcomeOf(recoveryRun{asked: a}); err != nil {
					t.Fatal(err)
				}
				s.recoverUnawareOf(a, b, 9500*time.Millisecond)
			})
		})
	}
}
