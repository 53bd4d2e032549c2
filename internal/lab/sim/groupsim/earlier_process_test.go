package groupsim

import (
	"strings"
	"testing"
	"time"
)

// The follower has restarted since the snapshot, so no peer echoes the old process's future.
func TestAFollowerThatIsPutBackToAnEarlierProcessRejoins(t *testing.T) {
	defer func() {
		if why := recover(); why != nil {
			t.Fatalf("a member has stopped: %v", why)
		}
	}()
	for seed, level := range seedsAtEachLevel(3) {
		w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(time.Second) })
		s := scene{w, t}
		_, b, _ := s.three()
		_, earlier, _ := scene{snapshot, t}.three()
		voter := b.disk.Voter
		b.Kill()
		b.Start()
		w.Run(3 * time.Second)
		w.hideWhatWasApplied()
		b.putBackTo(earlier, 0)
		w.Run(time.Second)
		if b.disk.Voter == voter {
			t.Fatal("it has kept its voter ID")
		}
		s.mustAllVoteIn(1)
		s.mustServe(time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("level %d, seed %d: %s", level, seed, strings.Join(v, "\n"))
		}
	}
}
