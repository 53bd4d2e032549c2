package groupsim

import (
	"testing"
	"time"
)

// All three members are paused for a minute. One wall clock is an hour behind, and its member wakes
// before the third. Two right clocks confirm the pause within half a second.
func TestTimeCatchesUpAfterAPauseThoughOneWallClockIsBehind(t *testing.T) {
	for name, offset := range map[string]time.Duration{"control": 0, "a slow clock": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			const pause = time.Minute
			play(t, 3, func(s scene) {
				a, b, c := s.three()
				b.WallOffset = offset
				s.Run(time.Second)
				a.Freeze(pause, false)
				b.Freeze(pause, false)
				c.Freeze(pause+300*time.Millisecond, false)
				s.Run(pause + 5*time.Second)
				s.mustServe(time.Second)
				if lag := -s.Drift(); lag > maxDrift {
					began := s.Now()
					s.RunUntil(10*time.Minute, func() bool { return s.Drift().Abs() < maxDrift })
					t.Fatalf("5 s after the pause, timestamps are %v behind the true time, and "+
						"they stay so for another %v", lag, (s.Now() - began).Round(time.Second))
				}
			})
		})
	}
}

// The same, but the third member wakes long after the other two, and any of the three may have the
// slow clock.
func TestTimeCatchesUpOnceALateMemberConfirmsAPause(t *testing.T) {
	const pause = time.Minute
	const late = 40 * time.Second
	for slow := range 3 {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			s.Members[slow].WallOffset = -time.Hour
			s.Run(time.Second)
			a.Freeze(pause, false)
			b.Freeze(pause, false)
			c.Freeze(pause+late, false)
			s.Run(pause + late + 5*time.Second)
			s.mustServe(time.Second)
			if lag := -s.Drift(); lag > maxDrift {
				t.Fatalf("with clock %d slow, timestamps are %v behind the true time", slow, lag)
			}
		})
	}
}

// After `recover`, a is the only voter. It restarts with a wrong date, beside two learners whose
// clocks are right. Timestamps can never be taken back, so they would stay in the future
// (tikv/pd 940).
func TestOneWrongClockAfterARecoveryDoesNotMoveTimeAheadForGood(t *testing.T) {
	const day = 24 * time.Hour
	for name, offset := range map[string]time.Duration{"control": 0, "a wrong date": 300 * day} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s scene) {
				a, b, c := s.three()
				s.recoverAlone(a)
				s.Run(30 * time.Second)
				a.Kill()
				a.WallOffset = offset
				b.Start()
				c.Start()
				a.Start()
				s.mustAllVoteIn(a.Status().Generation)
				a.WallOffset = 0
				s.Run(time.Minute)
				if s.Drift() > maxDrift {
					t.Fatalf("a minute after the one wrong clock was set right, timestamps are "+
						"%d days ahead", s.Drift()/day)
				}
			})
		})
	}
}

// An only voter elects itself within milliseconds. Its learners may take longer to be heard.
func TestAnOnlyVoterWaitsToHearItsLearnersClocks(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.recoverAlone(a)
		s.Run(30 * time.Second)
		a.Kill()
		a.WallOffset = time.Hour
		a.Start()
		s.Run(200 * time.Millisecond)
		b.Start()
		c.Start()
		s.mustAllVoteIn(a.Status().Generation)
		s.mustServe(time.Second)
		s.onTime()
	})
}
