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
