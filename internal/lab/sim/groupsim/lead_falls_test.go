package groupsim

import (
	"testing"
	"time"
)

func TestTheLoggedLeadFallsAsFarAsTheClocksCatchUp(t *testing.T) {
	playAhead(t, func(s scene) {
		for _, left := range []time.Duration{testLead, testLead / 2, 0} {
			s.skewMembers(len(s.Members), testLead-left)
			s.Run(5 * time.Second)
			state := s.Leader().node.State()
			millis := state.Lead().AddedTo(state.ClockMillis) - state.ClockMillis
			logged := time.Duration(millis) * time.Millisecond
			if logged.Round(time.Minute) != left {
				t.Errorf("the logged lead is %v, and not %v", logged, left)
			}
		}
	})
}
