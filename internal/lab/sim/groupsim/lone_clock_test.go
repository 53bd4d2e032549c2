package groupsim

import (
	"fmt"
	"testing"
	"time"
)

// leaveOnlyVoter recovers a group that keeps a roll, and leaves its other members stopped.
func (s scene) leaveOnlyVoter() (voter, other *Member) {
	s.t.Helper()
	a, b, c := s.three()
	b.Reboot()
	c.Reboot()
	s.Run(time.Second)
	if err := s.outcomeOf(recoveryRun{asked: a}); err != nil {
		s.t.Fatal(err)
	}
	s.Run(30 * time.Second)
	return a, b
}

func TestAnOnlyVoterTakesTheTimeOfItsOutageFromTheKeepers(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 15 * time.Second, 2 * time.Minute} {
		for _, aheadBy := range []time.Duration{0, 5 * time.Second, time.Hour} {
			t.Run(fmt.Sprint("down for ", outage, " and ahead by ", aheadBy), func(t *testing.T) {
				playWithRoll(t, 3, 3, func(s scene) {
					a, _ := s.leaveOnlyVoter()
					a.Kill()
					s.Run(outage)
					a.WallOffset = aheadBy
					a.Start()
					s.mustServe(2 * time.Second)
					s.onTime()
				})
			})
		}
	}
}

// A majority's clocks would be believed after 5 minutes.
func TestAnOnlyVoterNeverComesToBelieveItsClockAlone(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, _ := s.leaveOnlyVoter()
		a.WallOffset = time.Hour
		s.Run(6 * time.Minute)
		s.mustServe(time.Second)
		s.onTime()
	})
}

// While a is down, b is recovered in its place. Time that a does not believe yet must still count
// against its horizon, and keepers that refuse its roll must not talk it out of that.
func TestAnOnlyVoterThatDoubtsItsClockStillStopsAtItsHorizon(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b := s.leaveOnlyVoter()
		a.Kill()
		b.Start()
		if err := s.outcomeOf(recoveryRun{asked: b}); err != nil {
			t.Fatal(err)
		}
		s.mustServe(time.Second)
		s.Isolate(a)
		for _, k := range s.keepers {
			k.wallOffset = -time.Hour
		}
		a.Start()
		s.Run(10 * time.Second)
	})
}
