package groupsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// rollback is one way for a machine to be put back with its memory.
type rollback struct {
	age time.Duration
	// led says that it led at the snapshot, and lagged that c has the longer log.
	led, lagged bool
	// The hypervisor may move the wall clock on, or both clocks.
	setsWall, setsBoth bool
}

// putBackWithMemory takes a snapshot of b while c is cut off, and puts b back once a has died. The
// frozen process is the snapshot, and its twin is the future that the rollback erases. That future
// ends with its timestamps 3 s ahead, and in a later term.
//
// It returns an ID that the last leader of that future may have given.
func (s scene) putBackWithMemory(r rollback) (givenID uint64) {
	a, b, c := s.three()
	if r.led {
		a, b = b, a
	}
	if r.lagged {
		s.Isolate(b)
		s.store("only c has this", 1)
		s.Run(10 * time.Millisecond)
		s.Heal()
	}
	s.Isolate(c)
	if !r.lagged {
		s.Run(500 * time.Millisecond)
	}
	wakes := s.Now() + r.age
	b.Freeze(r.age, !r.setsBoth)
	twin := b.Clone()
	twin.marker = b.marker
	twin.hasMarker = true
	twin.TakeAddress()
	twin.Start()
	s.Isolate(c)
	s.Run(r.age - 400*time.Millisecond)
	s.runAhead()
	for range 3 {
		s.Leader().Do(func(n *leadership.Node, now leadership.Time) { _ = n.Handover(now, "") })
		s.Run(80 * time.Millisecond)
	}
	givenID = s.Leader().lastID() + 10_000
	s.Run(wakes - s.Now() - 10*time.Millisecond)
	a.Kill()
	twin.Kill()
	b.TakeAddress()
	if !r.setsWall && !r.setsBoth {
		b.WallOffset = -r.age
	}
	// The entries since the snapshot are lost, which nothing can prevent.
	s.watch = func(*Member, leadership.Ready) { clear(s.checker.log) }
	clear(s.checker.log)
	s.Heal()
	return givenID
}

// lastID is the ID above which a leader's term begins.
func (m *Member) lastID() uint64 { return max(m.node.State().LastID(), m.serving.IDFloor) }

func TestAMemberThatIsPutBackWithItsMemoryRepeatsNoTimestampIDOrFence(t *testing.T) {
	var rollbacks []rollback
	for _, age := range []time.Duration{3 * time.Second, 8 * time.Second, 20 * time.Second} {
		for _, r := range []rollback{{}, {led: true}, {lagged: true}} {
			r.age = age
			withWall := r
			withWall.setsWall = true
			withBoth := r
			withBoth.setsBoth = true
			rollbacks = append(rollbacks, r, withWall, withBoth)
		}
	}
	for _, r := range rollbacks {
		t.Run(fmt.Sprintf("%v %+v", r.age, r), func(t *testing.T) {
			play(t, 3, func(s scene) {
				givenID := s.putBackWithMemory(r)
				s.mustServe(2 * time.Second)
				s.Run(time.Second)
				if s.Violations() == nil && s.Leader().lastID() < givenID {
					t.Fatalf("IDs up to %d were given, and they go on at %d",
						givenID, s.Leader().lastID())
				}
				s.onTime()
			})
		})
	}
}

// Timestamps are 10 s ahead after a recovery by the roll, so the time alone is no floor for them.
func TestARollbackJustAfterARecoveryRepeatsNoTimestamp(t *testing.T) {
	for _, led := range []bool{false, true} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			b.PutBackDisk(leadership.Log{})
			c.PutBackDisk(leadership.Log{})
			s.Run(time.Second)
			s.recoverAt(a)
			b.Start()
			c.Start()
			s.mustAllVoteIn(a.Status().Generation)
			s.Run(100 * time.Millisecond)
			s.putBackWithMemory(rollback{age: 3 * time.Second, led: led})
			s.mustServe(2 * time.Second)
			s.Run(time.Second)
		})
	}
}

// No clock could show a snapshot that is this young, so the floor for IDs must need no sign.
func TestEveryLeaderStartsAboveTheIDsThatItsLogMayLack(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.Run(time.Second)
		s.Isolate(b, c)
		givenID := a.lastID() + 10_000
		a.Kill()
		s.mustServe(time.Second / 2)
		s.mustLead(time.Second / 2)
		if id := s.Leader().lastID(); id < givenID {
			t.Fatalf("IDs up to %d were given, and they go on at %d", givenID, id)
		}
	})
}

// setRate changes how fast both of a machine's clocks run, from now on.
func (m *Member) setRate(rate float64) {
	reading := m.monotonic() - time.Hour
	m.rate = rate
	m.missed = m.world.now - time.Duration(float64(reading)/rate)
}

// Both clocks of c gain a minute while it is cut off. It must be overruled, and then count again.
func TestAMemberWhoseClocksRanFastIsOverruled(t *testing.T) {
	for _, away := range []time.Duration{5 * time.Second, 15 * time.Second} {
		play(t, 3, func(s scene) {
			_, b, c := s.three()
			s.Isolate(c)
			c.setRate(1 + float64(time.Minute)/float64(away))
			s.Run(away)
			c.setRate(1)
			c.WallOffset = time.Minute
			s.Heal()
			s.keepsServing(2*time.Second, func() {})
			b.Kill()
			s.keepsServing(2*time.Second, func() {})
			s.onTime()
		})
	}
}

// The leader needs c, and cannot outvote it. A clock that has jumped must count for nothing.
func TestAJumpOfANeededMembersClocksNeitherMovesTimeNorStopsIt(t *testing.T) {
	const jump = 24 * time.Hour
	for name, fault := range map[string]func(*Member){
		"the wall clock": func(m *Member) { m.WallOffset = jump },
		"both clocks": func(m *Member) {
			m.WallOffset = jump
			m.missed -= jump
		},
		"the wall clock, across a restart": func(m *Member) {
			m.Kill()
			m.WallOffset = jump
			m.Start()
		},
		"the wall clock, backwards": func(m *Member) { m.WallOffset = -jump },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s scene) {
				a, _, c := s.three()
				s.Isolate(c)
				s.Run(time.Second)
				fault(c)
				s.Run(time.Second)
				a.Kill()
				s.Run(3 * time.Second)
				s.Heal()
				s.mustServe(time.Second)
				s.keepsServing(2*time.Second, func() {})
				s.onTime()
			})
		})
	}
}

// A fast monotonic clock is not believed beyond a wall clock that is right.
func TestANeededMemberWithOneFastClockDoesNotMoveTime(t *testing.T) {
	play(t, 3, func(s scene) {
		_, b, c := s.three()
		s.Isolate(c)
		c.setRate(10)
		s.Run(5 * time.Second)
		c.setRate(1)
		b.Kill()
		s.Heal()
		s.mustServe(time.Second)
		s.keepsServing(2*time.Second, func() {})
		s.onTime()
	})
}

// Release 0.1.1 tells no time for this purpose, and settles no dispute. Its leader was suspended
// with its clocks, and a follower that has kept the time must still support it.
func TestALeaderOfTheLastReleaseIsSupportedWhateverItsClock(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, _ := s.three()
		s.rewrites = func(from, to *Member, m *leadership.Message) {
			if from == a || to == a {
				m.LeaderMillis = 0
				m.KeptMillis = 0
			}
		}
		b.Kill()
		s.Run(time.Second)
		a.Freeze(5*time.Second, true)
		a.WallOffset = -5 * time.Second
		s.Run(5 * time.Second)
		s.mustServe(time.Second)
	})
}

// The others have heard b after the snapshot, and answer messages that it has yet to send.
func TestAMemberThatHearsOfItsOwnFutureRejoins(t *testing.T) {
	play(t, 3, func(s scene) {
		_, b, _ := s.three()
		voter := b.disk.Voter
		b.missed += time.Second
		s.Run(time.Second)
		if b.disk.Voter == voter {
			t.Fatal("it has kept its voter ID")
		}
		s.mustAllVoteIn(1)
	})
}

// The process of b is restarted after its machine was put back, so it tells no time at all. Either
// it or c may be elected.
func TestAMemberThatIsPutBackAndRestartedRepeatsNoFence(t *testing.T) {
	for _, lags := range []bool{false, true} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			old := b.SaveDisk()
			if lags {
				s.Cut(b, c) // Otherwise c would make it rejoin.
				s.Run(time.Second)
			}
			s.Isolate(c)
			s.Run(time.Second)
			if !lags {
				old = b.SaveDisk()
			}
			s.Run(3 * time.Second)
			s.handOver(b)
			s.mustServe(time.Second)
			s.putBackWithMarker(b, old, a)
			s.mustServe(2 * time.Second)
		})
	}
}

// putBackWithMarker lets one member die, and restarts another on an old disk with its old marker.
func (s scene) putBackWithMarker(m *Member, old leadership.Log, dead *Member) {
	dead.Kill()
	m.PutBackDisk(old)
	m.marker = old.Stamp
	m.Start()
	// The entries since the snapshot are lost, which nothing can prevent.
	s.watch = func(*Member, leadership.Ready) { clear(s.checker.log) }
	clear(s.checker.log)
	s.Heal()
}
