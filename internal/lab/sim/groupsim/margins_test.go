package groupsim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// The leader leaves its pause out of the group's clock. So when it wakes, deposed, it tells the
// same time as a voter that is put back to the start of that pause.
func TestAPausedLeaderIsNotConfirmedByAVoterFromBeforeThePause(t *testing.T) {
	const age = 2100 * time.Millisecond
	for _, pause := range []time.Duration{age, 1400 * time.Millisecond, 700 * time.Millisecond} {
		for seed, level := range seedsAtEachLevel(3) {
			w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(4 * time.Second) })
			a, b, c := scene{w, t}.three()
			_, earlier, _ := scene{snapshot, t}.three()
			w.Isolate(a)
			a.Freeze(pause, false)
			w.Run(pause + 5*time.Millisecond)
			a.Freeze(age-pause, false)
			w.Run(age - pause)
			b.putBackTo(earlier, 0)
			w.Heal()
			w.Isolate(c)
			w.Run(2 * time.Second)
			if v := w.Violations(); v != nil {
				t.Errorf("paused for %v, level %d, seed %d: %s", pause, level, seed, v[0])
			}
			scene{w, t}.mustServe(time.Second)
		}
	}
}

// The machine is stopped for part of the snapshot's age, and its monotonic clock then goes on from
// where it had stopped. So the rollback looks like a short pause and a small shift.
func TestAClockThatLeavesOutTheStopDoesNotHideARollback(t *testing.T) {
	const age = 2050 * time.Millisecond
	const cut = 200 * time.Millisecond
	for stop := 400 * time.Millisecond; stop < 1200*time.Millisecond; stop += age / 10 {
		for seed, level := range seedsAtEachLevel(2) {
			w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(4 * time.Second) })
			a, b, c := scene{w, t}.three()
			_, earlier, _ := scene{snapshot, t}.three()
			w.hideWhatWasApplied()
			w.Run(age - stop - cut)
			w.Isolate(a)
			w.Run(cut)
			b.putBackTo(earlier, stop)
			b.missed = stop
			b.WallOffset = 0
			w.Heal()
			w.Isolate(c)
			w.Run(2 * time.Second)
			if v := w.Violations(); v != nil {
				t.Errorf("stopped for %v, level %d, seed %d: %s", stop, level, seed, v[0])
			}
			scene{w, t}.mustServe(time.Second)
		}
	}
}

// A frontend finds a member that was put back by comparing its time with another's. So that other
// must not be behind too, by its own pause or by its leader's.
func TestRepliesThatCountTellTheRightTimeAfterAPause(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond} {
		for place := range 2 {
			playAtEachLevel(t, 3, func(s scene) {
				a, b, _ := s.three()
				s.letOnlyStand(a)
				[]*Member{a, b}[place].Freeze(pause, false)
				isBehind := func(m *Member) bool {
					reply := m.serving.ReplyToPoll(m.monotonic(), quorum.TermCheck)
					return reply.From != 0 && m.time().WallMillis-reply.ClockMillis > 150
				}
				isAnyBehind := func() bool { return slices.ContainsFunc(s.Members, isBehind) }
				if s.RunUntil(2*pause, isAnyBehind) {
					t.Fatalf("after a pause of %v, a reply tells a time that has passed", pause)
				}
				s.mustServe(10 * time.Millisecond)
			})
		}
	}
}

// The leader dies, and no election ends. Support that is not prolonged lapses after a second.
func TestWhatProlongsSupport(t *testing.T) {
	for name, test := range map[string]struct {
		fault  func(s scene, voter *Member)
		counts bool
	}{
		"the holder":  {func(scene, *Member) {}, true},
		"the ceiling": {func(s scene, _ *Member) { s.Run(4 * time.Second) }, false},
		"another time": {func(s scene, voter *Member) {
			voter.Freeze(300*time.Millisecond, true)
			s.Run(300 * time.Millisecond)
		}, false},
		"other voters": {func(s scene, voter *Member) { s.Cut(s.Holder(), voter) }, false},
		"another ballot": {func(s scene, voter *Member) {
			s.rewrites = func(_, to *Member, m *leadership.Message) {
				if to == voter {
					m.Lease.Ballot--
				}
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 5, func(s scene) {
				voters := s.followers()
				s.letOnlyStand(nil)
				s.Leader().Kill()
				s.Run(200 * time.Millisecond)
				voter := voters[(slices.Index(voters, s.Holder())+1)%len(voters)]
				test.fault(s, voter)
				s.Run(1200 * time.Millisecond)
				if voter.repliesCount() != test.counts {
					t.Fatalf("its support is prolonged: %v", !test.counts)
				}
			})
		})
	}
}
