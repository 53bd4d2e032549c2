package groupsim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

func (m *Member) repliesCount() bool {
	return m.serving.ReplyToPoll(m.monotonic(), quorum.TermCheck).From != 0
}

func (m *Member) isInFloorTerm() bool { return m.serving.Fence().Term > beginMillis }

// hideWhatWasApplied keeps a member that is put back from being told so, as when it has caught up
// with another member first.
func (w *World) hideWhatWasApplied() {
	w.rewrites = func(_, _ *Member, m *leadership.Message) { m.HadApplied.Index = 0 }
}

// Member c misses a handover between a and b. Then b is put back, and elects c. Nobody dies, so a
// soon shows c's term, although it has applied entries that c lacks.
func TestAMemberThatOnlyShowsTheTermDoesNotMakeUpForAVoteInDoubt(t *testing.T) {
	for seed, level := range seedsAtEachLevel(5) {
		w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(6 * time.Second) })
		s := scene{w, t}
		a, b, c := s.three()
		_, earlier, _ := scene{snapshot, t}.three()
		w.hideWhatWasApplied()
		b.Kill()
		b.Start()
		w.Run(3 * time.Second)
		w.Isolate(c)
		w.Run(300 * time.Millisecond)
		s.runAhead()
		s.handOver(b)
		w.Run(20 * time.Millisecond)
		b.putBackTo(earlier, 0)
		w.Heal()
		w.Isolate(a)
		w.Run(40 * time.Millisecond)
		s.letOnlyStand(c)
		w.Heal()
		w.Run(2 * time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("level %d, seed %d: %s", level, seed, strings.Join(v, "\n"))
		}
		s.mustServe(time.Second)
	}
}

// The leader needs b, so it takes floors after whatever could hide a rollback, and only then.
func TestWhatPutsAVoterInDoubt(t *testing.T) {
	restart := func(s scene, b *Member, after time.Duration) {
		b.Kill()
		s.Run(after)
		b.Start()
	}
	for name, test := range map[string]struct {
		fault     func(s scene, b *Member)
		isDoubted bool
	}{
		"a quick restart": {func(s scene, b *Member) { restart(s, b, time.Second) }, false},
		"a slow restart":  {func(s scene, b *Member) { restart(s, b, 2*time.Second) }, true},
		"a short pause":   {func(_ scene, b *Member) { b.Freeze(time.Second, false) }, false},
		"a long pause":    {func(_ scene, b *Member) { b.Freeze(2*time.Second, false) }, true},
		"a short cut":     {func(s scene, b *Member) { s.Isolate(b); s.Run(time.Second) }, false},
		"a long cut": {
			func(s scene, b *Member) { s.Isolate(b); s.Run(2 * time.Second) }, true},
		"stopped clocks": {
			func(_ scene, b *Member) { b.Freeze(1200*time.Millisecond, true) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			playAtEachLevel(t, 3, func(s scene) {
				a, b, c := s.three()
				s.Run(time.Second)
				c.Kill()
				test.fault(s, b)
				s.Heal()
				s.Run(2 * time.Second)
				s.mustServe(time.Second)
				if a.isInFloorTerm() != test.isDoubted {
					t.Fatalf("floors were taken: %v", a.isInFloorTerm())
				}
			})
		})
	}
}

func TestAVoterInDoubtCommitsNothing(t *testing.T) {
	playAtEachLevel(t, 3, func(s scene) {
		a, b, c := s.three()
		s.Cut(b, a)
		s.Run(3 * time.Second)
		c.Kill()
		s.Run(5 * time.Millisecond)
		applied := a.node.State().Index
		s.Heal()
		s.store("b may have helped to depose a", 1)
		s.RunUntil(time.Second, a.isInFloorTerm)
		if a.node.State().Index != applied {
			t.Fatal("the log has moved on the word of a voter that may have been put back")
		}
	})
}

// The member that is silent may hold a vote or a promise that the returning one has forgotten.
func TestADoubtOutlastsTheWordsThatASilentMemberMayHold(t *testing.T) {
	play(t, 5, func(s scene) {
		silent := s.followers()[0]
		returning := s.followers()[1]
		s.Isolate(returning)
		s.Run(3 * time.Second)
		silent.Kill()
		s.Heal()
		if s.RunUntil(1500*time.Millisecond, returning.repliesCount) {
			t.Fatal("it is not in doubt, since its replies count")
		}
		if !s.RunUntil(time.Second, returning.repliesCount) || returning.isInFloorTerm() {
			t.Fatal("the doubt has not ended by itself")
		}
	})
}

// The leader's grant is made at once, but the poll reaches the voter only after its rollback.
func TestALatePollDoesNotHideARollback(t *testing.T) {
	for seed, level := range seedsAtEachLevel(2) {
		w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(6 * time.Second) })
		a, b, _ := scene{w, t}.three()
		_, earlier, _ := scene{snapshot, t}.three()
		w.Run(1200 * time.Millisecond)
		w.Isolate(a)
		w.Run(200 * time.Millisecond)
		grant := a.serving.ReplyToPoll(a.monotonic(), quorum.TermCheck)
		if !grant.Granted || w.Leader() == a {
			t.Fatal("no deposed leader has granted, so this shows nothing")
		}
		const age = 700 * time.Millisecond
		w.Run(age)
		b.putBackTo(earlier, 0)
		reply := b.serving.ReplyToPoll(b.monotonic(), quorum.TermCheck)
		var tally quorum.Tally
		tally.Add(&grant, 0)
		if _, confirmed := tally.Add(&reply, age); confirmed {
			t.Fatal("P2: the deposed leader is confirmed")
		}
	}
}

// Members b and c take floors without a, which has committed more entries than they ever had. Raft
// has a acknowledge those, but it must not pass for having stored the next era.
func TestAMemberWhoseLogHasForkedCommitsNothing(t *testing.T) {
	for seed := range uint64(5) {
		w, snapshot := replayedTwice(seed, 2, func(w *World) {
			w.Isolate(scene{w, t}.followers()[1])
			w.Run(10 * time.Millisecond)
		})
		s := scene{w, t}
		a, b, c := s.three()
		_, earlier, _ := scene{snapshot, t}.three()
		w.hideWhatWasApplied()
		for range 100 {
			s.store("only a and b have this", 1)
			w.Run(25 * time.Millisecond)
		}
		w.Heal()
		w.Isolate(a)
		b.putBackTo(earlier, time.Millisecond)
		b.missed *= time.Duration(seed % 2) // Unless its clock is set, a later makes it rejoin.
		s.letOnlyStand(b)
		w.Run(time.Second)
		s.handOver(c)
		w.Run(50 * time.Millisecond)
		newest := w.checker.newest
		w.Heal()
		w.Isolate(c)
		w.Run(2 * time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("seed %d: %s", seed, strings.Join(v, "\n"))
		}
		if w.checker.newest != newest {
			t.Fatal("P7: an entry that only the leader has is committed")
		}
		s.loses = nil
		w.Heal()
		w.Run(3 * time.Second)
		if !b.Status().NeedsRecovery {
			s.mustAllVoteIn(1)
		}
	}
}

// The floor's term comes from a kept time that is an hour behind the log's.
func TestARestartedMemberIsElectedBesideASlowWallClock(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		b.WallOffset = -time.Hour
		a.Kill()
		c.Kill()
		s.letOnlyStand(a)
		a.Start()
		s.mustServe(2 * time.Second)
	})
}

// Member b is put back with its wall clock, takes the log of the deposed a, and restarts. That log
// is 0.7 s behind, which is too little for a dispute, so only a's time can give the floor.
func TestARestartedLeaderTakesItsFloorFromItsVotersTime(t *testing.T) {
	playAtEachLevel(t, 3, func(s scene) {
		a, b, c := s.three()
		s.Cut(b, a)
		s.Run(3 * time.Second)
		s.RunUntil(time.Second, func() bool { return b.writing == nil })
		old := b.SaveDisk()
		s.Isolate(a)
		s.Run(700 * time.Millisecond)
		s.runAhead()
		s.handOver(map[*Member]*Member{b: c, c: b}[s.Leader()])
		s.Run(20 * time.Millisecond)
		old.Entries = a.node.RecoveryInfo(a.node.Time).Log.Entries
		old.Base = a.node.State()
		old.Commit = old.Base.Index
		b.WallOffset = -3 * time.Second
		s.letOnlyStand(b)
		s.putBackWithMarker(b, old, c)
		s.mustServe(2 * time.Second)
	})
}

// Only a and b have the last commit. But c has heard b since the snapshot, although in a later
// process, so the two must wait for a.
func TestAVoterThatHasBeenHeardSinceItsSnapshotLosesNoCommit(t *testing.T) {
	playAtEachLevel(t, 3, func(s scene) {
		a, b, c := s.three()
		old := b.SaveDisk()
		s.Run(time.Second)
		s.Isolate(c)
		s.reserve()
		s.Run(2 * time.Second)
		s.putBackWithMarker(b, old, a)
		s.Run(2 * time.Second)
		a.Start()
		s.mustAllVoteIn(1)
	})
}

// Member a is put back to when it led, and its wall clock is set. The deposed b then gives it a
// second wall clock, by which it could correct its time.
func TestALeaderThatIsPutBackTakesNoTimeFromTheWallClocks(t *testing.T) {
	for seed, level := range seedsAtEachLevel(3) {
		w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(6 * time.Second) })
		s := scene{w, t}
		a, b, c := s.three()
		s.handOver(b)
		w.Run(3 * time.Second)
		w.Isolate(b)
		w.Run(150 * time.Millisecond)
		c.Kill()
		a.putBackTo(snapshot.Leader(), time.Millisecond)
		a.WallOffset = 0
		s.loses = func(_, _ *Member, m leadership.Message) bool { return m.Raft != nil }
		// This stands for a leader that has not heard a since the snapshot.
		lastSent := a.monotonic()
		s.rewrites = func(from, to *Member, m *leadership.Message) {
			if from == a {
				lastSent = m.Sent
			}
			if to == a {
				m.Echo = lastSent
				m.EchoAge = a.monotonic() - lastSent
			}
		}
		w.Heal()
		w.Run(time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("level %d, seed %d: %s", level, seed, strings.Join(v, "\n"))
		}
	}
}
