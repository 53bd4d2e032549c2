package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

const justOldEnough = 2050 * time.Millisecond

// eachSnapshot plays a scene in which b is the follower of which a snapshot has just been taken.
func eachSnapshot(t *testing.T, play func(s scene, earlierB *Member)) {
	for seed, level := range seedsAtEachLevel(10) {
		w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(4 * time.Second) })
		_, earlier, _ := scene{snapshot, t}.three()
		w.hideWhatWasApplied()
		play(scene{w, t}, earlier)
	}
}

func TestAVoterWhoseClockHasRacedIsInDoubt(t *testing.T) {
	eachSnapshot(t, func(s scene, earlier *Member) {
		a, b, c := s.three()
		s.Run(justOldEnough)
		s.Isolate(a)
		s.Run(time.Millisecond) // A heartbeat that is still on its way would give b away.
		a.Kill()
		b.putBackTo(earlier, 0)
		step := b.missed / 100 // With any less, an echo from its future would give it away.
		for range 100 {
			b.setForward(step)
		}
		s.letOnlyStand(c)
		s.Run(2 * time.Second)
		s.mustServe(time.Second)
		if !c.isInFloorTerm() {
			t.Fatal("floors were taken: false")
		}
	})
}

// Member b helps to depose a, and is put back. Its clock races through the second for which its
// support lasts, while it hears a peer in a way that cannot show that.
func TestOnlyAnOlderContactVouchesForAClock(t *testing.T) {
	for name, letHear := range map[string]func(s scene, a, c *Member){
		"a forgotten echo": func(s scene, _, c *Member) { s.Isolate(c) },
		"a restarted peer": func(s scene, a, c *Member) {
			s.Isolate(a)
			c.Kill()
			c.Start()
			s.letOnlyStand(a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSnapshot(t, func(s scene, earlier *Member) {
				a, b, c := s.three()
				s.Run(30 * time.Millisecond)
				s.loses = func(from, to *Member, _ leadership.Message) bool {
					return from == b && to == a
				}
				s.Run(1850 * time.Millisecond)
				s.Isolate(a)
				s.Run(150 * time.Millisecond)
				s.checker.takeForSame(process{b.name, b.life}, process{b.name, b.life + 1})
				b.life++ // This drops the write in flight.
				b.writing = nil
				b.kept = nil
				b.putBackTo(earlier, 0)
				s.Heal()
				letHear(s, a, c)
				for range 7 {
					b.setForward(90 * time.Millisecond)
					s.Run(30 * time.Millisecond)
				}
				if b.repliesCount() {
					t.Fatal("its replies count, although its clock has raced")
				}
				s.Run(300 * time.Millisecond)
				if v := s.Violations(); v != nil {
					t.Fatal(v[0])
				}
			})
		})
	}
}
