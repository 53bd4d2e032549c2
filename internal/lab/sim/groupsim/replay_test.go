package groupsim

import (
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/version"
)

// A process cannot be copied, but a seed can be replayed. So a snapshot of a machine with its
// memory is that machine in a second world, which has been run only up to the snapshot.

// replayedTwice returns a world at the end of a script, and the same world once more.
func replayedTwice(seed uint64, level int, script func(*World)) (w, snapshot *World) {
	run := func() *World {
		w := NewAtLevel(seed, 3, level)
		w.Serves(time.Second)
		script(w)
		return w
	}
	return run(), run()
}

func seedsAtEachLevel(seeds uint64) iter.Seq2[uint64, int] {
	return func(yield func(uint64, int) bool) {
		for i := range seeds * version.MaxFormatLevel {
			if !yield(i%seeds, 1+int(i/seeds)) {
				return
			}
		}
	}
}

// putBackTo stops a machine for a pause, and then resumes its snapshot, with both of its clocks.
func (m *Member) putBackTo(snapshot *Member, pause time.Duration) {
	w := m.world
	w.RunUntil(time.Second, func() bool { return m.writing == nil })
	m.frozen = true
	w.Run(pause)
	m.frozen = false
	m.deferred = nil // Its connections have lost what was sent to its future.
	m.node = snapshot.node
	m.disk = snapshot.disk
	m.marker = snapshot.marker
	m.writing = snapshot.writing
	m.missed = w.now - snapshot.world.now
	m.WallOffset = -m.missed
	m.wakeAt = 0
	// The entries since the snapshot may be lost, which nothing can prevent.
	w.watch = func(*Member, leadership.Ready) { clear(w.checker.log) }
	clear(w.checker.log)
	if m.writing != nil {
		m.after(m.DiskTime, m.finishWrite)
	}
	m.openFrontend(m)
	m.act()
}

// putLeaderBack takes the leader of two voters back by 5 s, which stops it for a pause.
func putLeaderBack(t *testing.T, pause time.Duration) {
	for seed, level := range seedsAtEachLevel(3) {
		w, snapshot := replayedTwice(seed, level, func(w *World) {
			w.keepRoll(3)
			scene{w, t}.followers()[0].Kill()
			w.Run(11 * time.Second)
		})
		w.Run(5 * time.Second)
		w.Leader().putBackTo(snapshot.Leader(), pause)
		w.Run(2 * time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("seed %d: %s", seed, strings.Join(v, "\n"))
		}
		scene{w, t}.mustServe(time.Second)
	}
}

func TestALeaderThatTakesOverASecondToPutBackKeepsTheOrder(t *testing.T) {
	putLeaderBack(t, 1200*time.Millisecond)
}

func TestALeaderThatIsPutBackWithinASecondKeepsTheOrder(t *testing.T) {
	putLeaderBack(t, 300*time.Millisecond)
}

// With all three running, any stop is long enough for an election, so there is none. Every member's
// frontend and the relay's keep asking.
func TestALeaderThatIsPutBackWithoutAStopKeepsTheOrder(t *testing.T) {
	ages := []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 3 * time.Second}
	for _, age := range ages {
		for seed, level := range seedsAtEachLevel(5) {
			w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(time.Second) })
			w.Run(age)
			w.Leader().putBackTo(snapshot.Leader(), 0)
			w.Run(2 * time.Second)
			if v := w.Violations(); v != nil {
				t.Fatalf("by %v, seed %d: %s", age, seed, strings.Join(v, "\n"))
			}
			scene{w, t}.mustServe(time.Second)
		}
	}
}

// A leader that was paused still serves when it wakes, as far as it knows, and its replies name a
// term that is earlier than its successor's. They must not support that successor's past.
func TestAPausedLeaderDoesNotSupportASuccessorThatIsPutBack(t *testing.T) {
	const age = 3 * time.Second
	for seed, level := range seedsAtEachLevel(5) {
		w, snapshot := replayedTwice(seed, level, func(w *World) {
			w.Run(time.Second)
			w.Leader().Freeze(time.Second+age, false)
			w.Run(time.Second)
		})
		w.Run(age - 50*time.Millisecond)
		for _, m := range w.Members {
			m.deferred = nil // Their connections have been given up.
			w.Isolate(m)
		}
		w.Run(45 * time.Millisecond)
		w.Leader().putBackTo(snapshot.Leader(), 0)
		w.Run(time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("seed %d: %s", seed, strings.Join(v, "\n"))
		}
	}
}
