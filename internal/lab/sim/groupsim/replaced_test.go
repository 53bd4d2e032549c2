package groupsim

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// This file has majorities that a recovery replaces unseen, while their clocks are wrong, and they
// pause, restart and change leaders. The checker sees whatever they give out afterwards.

// replaceUnseen cuts a member off with the keepers, and recovers there. It calls meanwhile over and
// over, until well after the new generation has begun.
func (w *World) replaceUnseen(survivor *Member, meanwhile func()) {
	w.part([]*Member{survivor}, w.keepers)
	w.after(2*time.Second, recoveryRun{asked: survivor, misnames: true, onEnd: func(err error) {
		if err != nil {
			w.violatef("the recovery ends with: %v", err)
		}
	}}.begin)
	for end := w.now + longestRecovery + 10*time.Second; w.now < end; {
		meanwhile()
	}
	if w.Leader() != survivor || !w.Serves(time.Second) {
		w.violatef("the new generation does not serve")
	}
	if w.Drift() < -maxDrift {
		w.violatef("the new generation's timestamps are %v behind the true time", -w.Drift())
	}
}

func (w *World) pauseTogether(members []*Member, pause time.Duration) {
	for _, m := range members {
		m.Freeze(pause, false)
	}
	w.Run(pause)
}

func TestAReplacedMajorityCountsItsPauses(t *testing.T) {
	for _, slowClocks := range []int{1, 2} {
		for _, pause := range []time.Duration{4 * time.Second, 45 * time.Second} {
			t.Run(fmt.Sprint(slowClocks, " slow, pauses of ", pause), func(t *testing.T) {
				playWithRoll(t, 3, 3, func(s scene) {
					a, b, c := s.three()
					old := []*Member{b, a}
					for _, m := range old[:slowClocks] {
						m.WallOffset = -2 * time.Minute
					}
					s.replaceUnseen(c, func() {
						s.pauseTogether(old, pause)
						s.Run(2 * time.Second)
					})
				})
			})
		}
	}
}

// Only their wall clocks could tell them how long they were down.
func TestAReplacedMajorityStaysSilentAfterARestartWithSlowClocks(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, c := s.three()
		a.Kill()
		b.Kill()
		s.replaceUnseen(c, func() { s.Run(time.Second) })
		for _, m := range []*Member{a, b} {
			m.WallOffset = -2 * time.Minute
			m.Start()
		}
		s.Run(10 * time.Second)
	})
}

// A restore may have replaced all the members while they were off. Only the keepers would know.
func TestMembersThatWereAllOffGiveNoRoutesWithoutTheKeepers(t *testing.T) {
	for _, haveRebooted := range []bool{false, true} {
		playWithRoll(t, 3, 3, func(s scene) {
			givesRoutes := func() bool {
				return slices.ContainsFunc(s.Members, func(m *Member) bool {
					return m.node != nil && !m.serving.MayBeReplaced(m.monotonic())
				})
			}
			for _, m := range s.Members {
				m.Kill()
				if haveRebooted {
					m.Reboot()
				}
			}
			s.Run(time.Minute)
			setDown(true, s.keepers...)
			for _, m := range s.Members {
				m.Start()
			}
			if s.RunUntil(10*time.Second, givesRoutes) {
				t.Fatal("the members give routes, though a restore may have replaced them")
			}
			setDown(false, s.keepers...)
			if !s.RunUntil(10*time.Second, givesRoutes) {
				t.Fatal("the members give no routes, though the keepers are back")
			}
		})
	}
}

// The two clocks never agree on whether the pause has happened.
func TestARollFromAfterAPauseIsNotChargedForIt(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, c := s.three()
		b.WallOffset = -time.Hour
		c.Kill()
		s.Run(14 * time.Second)
		s.pauseTogether([]*Member{a}, 35*time.Second)
		s.mustServe(5 * time.Second)
		s.Run(2 * time.Second)
		s.keepsServing(40*time.Second, func() {})
	})
}

// runReplacedStorm draws the old majority's faults at random.
func runReplacedStorm(seed uint64, trace io.Writer) *World {
	w := New(seed, []int{3, 5}[seed%2])
	w.Trace = trace
	w.Serves(recoveryTime)
	w.keepRoll(3)
	w.Run(w.upTo(5 * time.Second))
	survivor := w.Members[0]
	old := w.Members[1:]
	for _, k := range some(w, w.keepers) {
		w.after(time.Second, func() { k.storedAt = w.now }) // It restarts.
	}
	span := func() time.Duration {
		return w.upTo(pick(w, time.Second, 5*time.Second, longestRecovery))
	}
	skew := func() {
		for _, m := range some(w, old) {
			m.WallOffset = -w.upTo(pick(w, 10*time.Second, time.Minute, time.Hour))
		}
	}
	restart := func() {
		down := span()
		for _, m := range some(w, old) {
			m.Crash()
			w.after(down, m.Start)
		}
		w.Run(down)
	}
	pauseSome := func() { w.pauseTogether(some(w, old), span()) }
	pauseAll := func() { w.pauseTogether(old, span()) }
	skew()
	w.replaceUnseen(survivor, func() {
		pick(w, skew, restart, pauseSome, pauseAll)()
		w.Run(w.upTo(4 * time.Second))
	})
	return w
}

//suite:long
func TestReplacedMajorityStorms(t *testing.T) {
	if *seed >= 0 {
		if v := runReplacedStorm(uint64(*seed), os.Stdout).Violations(); v != nil {
			t.Fatal(strings.Join(v, "\n"))
		}
		return
	}
	for i := range *seeds / 50 {
		if v := runReplacedStorm(*first+i, nil).Violations(); v != nil {
			t.Errorf("%s; rerun with -seed=%d", v[0], *first+i)
		}
	}
}
