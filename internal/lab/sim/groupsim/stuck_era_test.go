package groupsim

import (
	"strings"
	"testing"
	"time"
)

// The disk of c hangs, so it cannot store the era that the restart of b begins. It still hears the
// leader, and must not support that leader's past.
func TestAMemberThatCannotStoreAnEraDoesNotSupportALeaderThatIsPutBack(t *testing.T) {
	for seed, level := range seedsAtEachLevel(2) {
		w, snapshot := replayedTwice(seed, level, func(w *World) {
			_, b, c := scene{w, t}.three()
			w.Run(6 * time.Second)
			c.HangDisk(true)
			w.Run(time.Second)
			b.Kill()
			b.Start()
			w.Run(4 * time.Second)
		})
		w.Run(3 * time.Second)
		w.Members[1].Kill()
		w.Isolate(w.Leader())
		w.Leader().putBackTo(snapshot.Leader(), 300*time.Millisecond)
		w.Run(2 * time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("level %d, seed %d: %s", level, seed, strings.Join(v, "\n"))
		}
	}
}
