package groupsim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// In these tests a member is put back with its memory by 3 s or more. The member that has kept the
// time has been cut off for under a second, so neither its log nor its support is old.

// The leader is cut off from the members, but not from the relay. The voter that has helped to
// replace it is then put back to when it still followed that leader.
func TestAVoterThatIsPutBackDoesNotSupportTheLeaderThatItDeposed(t *testing.T) {
	for seed, level := range seedsAtEachLevel(5) {
		w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(6 * time.Second) })
		w.Run(5 * time.Second)
		deposed := w.Leader()
		w.Isolate(deposed)
		w.Run(200 * time.Millisecond)
		successor := w.Leader()
		if successor == deposed {
			t.Fatal("the leader has not been replaced")
		}
		successor.Kill()
		for i, m := range w.Members {
			if m != deposed && m != successor {
				m.putBackTo(snapshot.Members[i], 0)
			}
		}
		w.Run(time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("level %d, seed %d: %s", level, seed, strings.Join(v, "\n"))
		}
	}
}

// Member c has not heard b since the snapshot, and has missed a handover, which put timestamps
// ahead of the time.
func TestAMemberThatIsPutBackJustAfterAHandoverKeepsTheOrder(t *testing.T) {
	for seed, level := range seedsAtEachLevel(5) {
		w, snapshot := replayedTwice(seed, level, func(w *World) {
			_, b, c := scene{w, t}.three()
			w.Cut(b, c)
			w.Run(6 * time.Second)
		})
		s := scene{w, t}
		a, b, c := s.three()
		w.Run(2500 * time.Millisecond)
		w.Isolate(c)
		w.Run(500 * time.Millisecond)
		s.handOver(b)
		w.Run(20 * time.Millisecond)
		a.Kill()
		b.putBackTo(snapshot.Members[1], time.Millisecond)
		w.Heal()
		w.Run(2 * time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("level %d, seed %d: %s", level, seed, strings.Join(v, "\n"))
		}
		s.mustServe(time.Second)
	}
}

// The same as the first, but the leader has not heard that voter since the snapshot, and reaches it
// again afterwards. So the voter takes the leader's time, and nothing shows it its own future.
func TestALeaderDoesNotGoOnWithOnlyAVoterThatHasBeenAway(t *testing.T) {
	for seed, level := range seedsAtEachLevel(5) {
		w, snapshot := replayedTwice(seed, level, func(w *World) {
			a, b, _ := scene{w, t}.three()
			w.Cut(b, a)
			w.Run(3 * time.Second)
		})
		s := scene{w, t}
		a, b, c := s.three()
		w.Run(3 * time.Second)
		w.Isolate(a)
		s.RunUntil(time.Second, func() bool { return s.Leader() != a })
		w.Run(30 * time.Millisecond)
		c.Kill()
		b.putBackTo(snapshot.Members[1], time.Millisecond)
		w.Heal()
		w.Run(2 * time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("level %d, seed %d: %s", level, seed, strings.Join(v, "\n"))
		}
		s.mustServe(time.Second)
	}
}

// The same as the first, but the voter's process restarts too, so that it has no time at all, and
// no message can show it its future. The deposed leader may or may not reach it.
func TestAVoterThatIsPutBackAndRestartedDoesNotSupportTheLeaderThatItDeposed(t *testing.T) {
	for _, isReached := range []bool{false, true} {
		playAtEachLevel(t, 3, func(s scene) {
			a, b, c := s.three()
			old := map[*Member]leadership.Log{b: b.SaveDisk(), c: c.SaveDisk()}
			s.Run(3 * time.Second)
			s.Isolate(a)
			s.Run(200 * time.Millisecond)
			successor := s.Leader()
			voter := map[*Member]*Member{b: c, c: b}[successor]
			s.putBackWithMarker(voter, old[voter], successor)
			if !isReached {
				s.Isolate(a)
			}
			s.Run(2 * time.Second)
		})
	}
}

// No disk can store a floor, so the lease must stay where it was.
func TestAVoterThatHasBeenAwayIsPromisedNothing(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.Cut(b, c)
		s.Run(3 * time.Second)
		a.Kill()
		b.HangDisk(true)
		c.HangDisk(true)
		s.Run(time.Millisecond)
		s.Heal()
		if s.RunUntil(time.Second, func() bool { return s.Holder() != nil }) {
			t.Fatal("the lease has moved on the word of a voter that may have been put back")
		}
	})
}

// A heartbeat would make the voter rejoin, so only the leader's pings reach it, and those do
// not say what it had applied.
func TestAVoterThatRestartsOnAShorterLogIsInDoubt(t *testing.T) {
	playAtEachLevel(t, 3, func(s scene) {
		_, b, c := s.three()
		old := b.SaveDisk()
		s.Run(3 * time.Second)
		s.loses = func(_, _ *Member, m leadership.Message) bool { return m.Raft != nil }
		s.hideWhatWasApplied()
		s.putBackWithMarker(b, old, c)
		s.Run(20 * time.Millisecond)
		counts := func() bool {
			return b.serving.ReplyToPoll(b.monotonic(), quorum.TermCheck).From != 0
		}
		if s.RunUntil(time.Second, counts) {
			t.Fatal("it is not in doubt, since its replies count")
		}
	})
}
