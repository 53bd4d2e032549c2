package groupsim

import (
	"testing"
	"time"
)

const justOldEnough = 2050 * time.Millisecond

// eachSnapshot plays a scene in which b is the follower of which a snapshot has just been taken.
func eachSnapshot(t *testing.T, play func(s scene, earlierB *Member)) {
	for seed, level := range seedsAtEachLevel(3) {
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
		a.Kill()
		b.putBackTo(earlier, 0)
		for range 100 {
			b.setForward(justOldEnough / 100)
		}
		s.letOnlyStand(c)
		s.Run(2 * time.Second)
		s.mustServe(time.Second)
		if !c.isInFloorTerm() {
			t.Fatal("floors were taken: false")
		}
	})
}

// It is not alone, so its clock could race through the second for which its support lasts.
func TestAMemberWhoseClockIsFarBehindSupportsNobody(t *testing.T) {
	eachSnapshot(t, func(s scene, earlier *Member) {
		a, b, c := s.three()
		s.Cut(b, a)
		s.Cut(b, c)
		s.Run(justOldEnough)
		b.putBackTo(earlier, 0)
		s.Run(200 * time.Millisecond)
		if b.repliesCount() {
			t.Fatal("its replies count, although it has heard clocks that are 2 s ahead")
		}
	})
}
