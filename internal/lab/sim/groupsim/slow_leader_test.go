package groupsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// slowDown gives a round trip to the links between one member and some others.
func (s scene) slowDown(m *Member, others []*Member, roundTrip time.Duration) {
	oneWay := map[[2]string]time.Duration{}
	for _, other := range others {
		oneWay[[2]string{m.name, other.name}] = roundTrip / 2
		oneWay[[2]string{other.name, m.name}] = roundTrip / 2
	}
	s.Apart = func(from, to string) time.Duration { return oneWay[[2]string{from, to}] }
}

// slowLeaderUnopposed lengthens the leader's round trips over 3 s, while too many followers are
// away to replace it.
func (s scene) slowLeaderUnopposed(roundTrip time.Duration, leave func(*Member, time.Duration)) {
	leader := s.Leader()
	followers := s.followers()
	for _, m := range followers[:len(followers)/2] {
		leave(m, 4*time.Second)
	}
	for step := range time.Duration(15) {
		s.slowDown(leader, followers, roundTrip*(step+1)/15)
		s.Run(200 * time.Millisecond)
	}
	s.Run(time.Second)
}

func pauseFor(m *Member, d time.Duration) { m.Freeze(d, false) }

func restartAfter(m *Member, d time.Duration) {
	m.Kill()
	m.world.after(d, m.Start)
}

func (s scene) mustReplace(slow *Member, within time.Duration) {
	s.t.Helper()
	if !s.RunUntil(within, func() bool { return s.Leader() != nil && s.Leader() != slow }) {
		s.t.Fatalf("the slow leader was not replaced within %v", within)
	}
	s.mustServe(time.Second)
}

func TestASlowLeaderGivesWayToAPromptMajority(t *testing.T) {
	for _, c := range []struct {
		size      int
		roundTrip time.Duration
		leave     func(*Member, time.Duration)
	}{
		{3, 520 * time.Millisecond, restartAfter},
		{3, 600 * time.Millisecond, pauseFor},
		{3, 2 * time.Second, restartAfter},
		{5, 600 * time.Millisecond, restartAfter},
		{5, time.Second, pauseFor},
		{5, 5 * time.Second, pauseFor},
	} {
		t.Run(fmt.Sprintf("%d-%v", c.size, c.roundTrip), func(t *testing.T) {
			t.Parallel()
			playAtEachLevel(t, c.size, func(s scene) {
				slow := s.Leader()
				s.slowLeaderUnopposed(c.roundTrip, c.leave)
				s.mustReplace(slow, 4500*time.Millisecond+c.roundTrip)
				s.keepsServing(time.Second, func() {})
			})
		})
	}
}

// The successor needs the slow leader's own vote, since only three of five members run.
func TestALeaderWithOneSlowLinkGivesWayToTheMemberBetween(t *testing.T) {
	play(t, 5, func(s scene) {
		slow := s.Leader()
		followers := s.followers()
		followers[0].Kill()
		followers[1].Kill()
		for step := range time.Duration(15) {
			s.slowDown(slow, followers[2:3], (step+1)*40*time.Millisecond)
			s.Run(200 * time.Millisecond)
		}
		s.mustReplace(slow, 5*time.Second)
	})
}

func TestALeaderStaysIfAllLinksAreAsSlow(t *testing.T) {
	for _, roundTrip := range []time.Duration{450 * time.Millisecond, 600 * time.Millisecond} {
		play(t, 3, func(s scene) {
			before := s.checker.newest
			for step := range time.Duration(50) {
				for _, m := range s.Members {
					m.Lag = roundTrip / 2 * min(step, 10, 49-step) / 10
				}
				s.Run(200 * time.Millisecond)
			}
			s.mustServe(time.Second)
			if s.checker.newest != before {
				t.Fatalf("round trips of %v have cost a term", roundTrip)
			}
		})
	}
}

func TestTheRulesForASlowLeaderAreNeeded(t *testing.T) {
	caught := func(run, says, file, old, edited string) {
		mutant.Caught(t, "./internal/lab/sim/groupsim", run, says,
			mutant.Edit{File: "internal/consensus/leadership/" + file, Old: old, New: edited})
	}
	const givesWay = "TestASlowLeaderGivesWay/3-600ms"
	caught(givesWay, "not replaced", "slowleader.go", "s.lasted += step", "s.lasted = 0")
	caught(givesWay, "not replaced", "congestion.go",
		"ran-p.contact.renewedAt > congestedPatience", "false")
	caught("TestALeaderStaysIfAllLinks", "cost a term", "slowleader.go",
		" && !p.last.LacksPromptMajority", "")
}
