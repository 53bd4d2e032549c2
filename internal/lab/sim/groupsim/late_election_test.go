package groupsim

import (
	"testing"
	"time"
)

// One follower wakes long before the other, and the old leader never does.
func TestTheFirstTimestampIsOnTimeThoughTheElectionAfterAPauseIsLate(t *testing.T) {
	const pause = time.Minute
	for _, late := range []time.Duration{1200 * time.Millisecond, 2 * time.Second} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			a.Freeze(2*pause, false)
			b.Freeze(pause, false)
			c.Freeze(pause+late, false)
			s.Run(pause + late - time.Millisecond)
			before := s.Answers()
			if !s.RunUntil(3*time.Second, func() bool { return s.Answers() > before }) {
				t.Fatal("it does not serve again")
			}
			s.onTime()
		})
	}
}

// The old leader wakes long before any follower, and so may serve again without an election.
func TestTheFirstTimestampIsOnTimeThoughTheLeaderWakesAlone(t *testing.T) {
	const pause = time.Minute
	for _, late := range []time.Duration{1200 * time.Millisecond, 2 * time.Second} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			a.Freeze(pause, false)
			b.Freeze(pause+late, false)
			c.Freeze(2*pause, false)
			s.Run(pause + late - time.Millisecond)
			before := s.Answers()
			if !s.RunUntil(3*time.Second, func() bool { return s.Answers() > before }) {
				t.Fatal("it does not serve again")
			}
			s.onTime()
		})
	}
}

// The disks stall as the members wake, so the ceiling that makes up for the pause comes late.
func TestTheFirstTimestampIsOnTimeThoughTheDisksAreSlowAfterAPause(t *testing.T) {
	const pause = time.Minute
	for _, stall := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			a.Freeze(pause, false)
			b.Freeze(pause, false)
			c.Freeze(2*pause, false)
			s.Run(pause - time.Millisecond)
			before := s.Answers()
			answered := func() bool { return s.Answers() > before }
			a.HangDisk(true)
			b.HangDisk(true)
			if s.RunUntil(stall, answered) {
				s.onTime()
			}
			a.HangDisk(false)
			b.HangDisk(false)
			if !s.RunUntil(3*time.Second, answered) {
				t.Fatal("it does not serve again")
			}
			s.onTime()
		})
	}
}

// The leader's disk is well, so it keeps its mandate. But no follower can store the new ceiling.
func TestTheFirstTimestampIsOnTimeThoughTheFollowersDisksStallForLong(t *testing.T) {
	const pause = time.Minute
	for _, late := range []time.Duration{0, 1200 * time.Millisecond, 4500 * time.Millisecond} {
		for _, stall := range []time.Duration{0, 5 * time.Second, 30 * time.Second} {
			play(t, 3, func(s scene) {
				a, b, c := s.three()
				a.Freeze(pause, false)
				b.Freeze(pause+late, false)
				c.Freeze(3*pause, false)
				s.Run(pause + late - time.Millisecond)
				before := s.Answers()
				answered := func() bool { return s.Answers() > before }
				b.HangDisk(true)
				if s.RunUntil(stall, answered) {
					s.onTime()
				}
				b.HangDisk(false)
				if !s.RunUntil(3*time.Second, answered) {
					t.Fatal("it does not serve again")
				}
				s.onTime()
			})
		}
	}
}
