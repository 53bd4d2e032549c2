package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// Member b is put back with its memory, so that commits are lost which a has applied.
func TestAMemberWhoseLogHasForkedRejoins(t *testing.T) {
	for _, away := range []time.Duration{3 * time.Second, 15 * time.Second} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			s.Isolate(c)
			disk := b.SaveDisk()
			marker := b.marker
			s.reserve()
			s.Run(time.Second)
			a.Kill()
			b.PutBackDisk(disk)
			b.marker = marker
			b.Start()
			s.Heal()
			s.Run(away)
			a.Start()
			s.mustResign(a)
			s.Run(15 * time.Second)
			committed := b.node.State().Index
			s.Run(5 * time.Second)
			if applied := a.node.State().Index; applied < committed {
				s.t.Fatalf("a stays at entry %d, and the others are past %d", applied, committed)
			}
			s.excuse("memory-rolled-back")
		})
	}
}

// forkBehind pauses a, and has the others elect a leader whose log is shorter than what a has
// applied. It returns when a wakes, and still takes itself for the leader.
func (s scene) forkBehind(a, b, c *Member) {
	s.Isolate(c)
	disk := b.SaveDisk()
	marker := b.marker
	for range 20 {
		s.reserve()
	}
	s.Heal()
	s.Isolate(a)
	a.Freeze(2*time.Second, true)
	b.PutBackDisk(disk)
	b.marker = marker
	b.Start()
	s.Run(2 * time.Second)
	s.Heal()
}

func TestAMemberThatHasAppliedMoreThanTheLeaderHasRejoins(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.forkBehind(a, b, c)
		s.mustResign(a)
		s.Run(5 * time.Second) // The new log passes the lost entries.
		s.mustAllVoteIn(b.Status().Generation)
		s.excuse("memory-rolled-back")
	})
}

// Any message between members may be lost, so a may hear of the others' logs before it hears from
// their Raft nodes.
func TestADeposedLeaderWithAForkedLogMakesNobodyResign(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.forkBehind(a, b, c)
		s.loses = func(_, to *Member, message leadership.Message) bool {
			return to == a && message.Raft != nil
		}
		if s.RunUntil(time.Second, func() bool { return !isVerified(b) || !isVerified(c) }) {
			t.Fatal("a member has resigned on the word of a deposed leader")
		}
		s.loses = nil
		s.Run(5 * time.Second)
		s.excuse("memory-rolled-back")
	})
}

// mustResign gives up early, since a forked member draws a flood of messages that is slow to
// simulate.
func (s scene) mustResign(m *Member) {
	s.t.Helper()
	if !s.RunUntil(200*time.Millisecond, func() bool { return !isVerified(m) }) {
		s.t.Fatalf("%s stays at entry %d, and does not resign", m.name, m.Status().Applied)
	}
}

func isVerified(m *Member) bool { return m.Status().DiskState == leadership.Verified }
