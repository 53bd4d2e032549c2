package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// Both followers run for 30 ms at a time, which is less than a round trip.
func (s scene) answersBesideThrottledFollowers(pause time.Duration) int {
	s.Latency = 20 * time.Millisecond
	s.Run(5 * time.Second)
	_, b, c := s.three()
	throttle := func() {
		for range 30 {
			b.Freeze(pause, false)
			c.Freeze(pause, false)
			s.Run(pause + 30*time.Millisecond)
		}
	}
	throttle()
	before := s.Answers()
	throttle()
	return s.Answers() - before
}

func TestTimestampsGoOnThroughFollowersShortPauses(t *testing.T) {
	play(t, 3, func(s scene) {
		if s.answersBesideThrottledFollowers(150*time.Millisecond) == 0 {
			t.Fatal("timestamps have stopped")
		}
	})
}

func TestTimestampsGoOnThroughFollowersLongPauses(t *testing.T) {
	knownbug.Expect(t, "throttled-followers-stop-timestamps", "timestamps have stopped")
	play(t, 3, func(s scene) {
		if s.answersBesideThrottledFollowers(260*time.Millisecond) == 0 {
			t.Fatal("timestamps have stopped")
		}
	})
}
