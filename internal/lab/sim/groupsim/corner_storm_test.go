package groupsim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// These storms put a member back by just over 2 s, in the ways that come nearest to hiding that.
type corner uint64

const (
	restartsAtOnce corner = iota
	witnessStartsBehindASlowLink
	messagesAreLateByTheRollback
	clockIsSetInSteps
	corners
	// clockCatchesUp takes steps that are too small to be taken for pauses.
	clockCatchesUp
	clockCatchesUpWhileHeard
)

// newCornerStorm runs a seed up to its snapshot.
func newCornerStorm(seed uint64, trace io.Writer) *flipStorm {
	s := &flipStorm{World: New(seed, 3), draws: rand.New(rand.NewPCG(seed, 7))}
	s.Trace = trace
	s.victim = s.anyMember()
	s.Serves(time.Second)
	s.Run(time.Second + s.belowOneOf(2000))
	if corner(seed)%corners == witnessStartsBehindASlowLink {
		s.Leader().Lag = 500*time.Millisecond - s.belowOneOf(20, 300)
		witness := s.anyMember()
		witness.Kill()
		witness.Start()
		s.Run(s.belowOneOf(1, 2000))
	}
	return s
}

func runCornerStorm(seed uint64, trace io.Writer) []string {
	return runCorner(corner(seed)%corners, seed, trace)
}

func runCorner(kind corner, seed uint64, trace io.Writer) []string {
	s := newCornerStorm(seed, trace)
	victim := s.victim
	snapshot := newCornerStorm(seed, nil).victim
	age := 2001*time.Millisecond + s.belowOneOf(1, 50, 500)
	if kind == messagesAreLateByTheRollback {
		s.repeatMessagesToVictim(age)
	}
	stop := s.belowOneOf(1, 300)
	lastAct := s.belowOneOf(300, 600, 1500)
	s.Run(age - stop - lastAct)
	if s.draws.IntN(3) == 0 {
		s.isolate(s.anyMember())
	} else {
		s.isolateHolder(nil)
	}
	s.Run(lastAct)
	s.checker.takeForSame(process{victim.name, victim.life}, process{victim.name, victim.life + 1})
	victim.life++ // This drops the write in flight.
	victim.writing = nil
	victim.kept = nil
	victim.putBackTo(snapshot, stop)
	s.tracef("put %s back by %v", victim.name, age)
	switch kind {
	case restartsAtOnce:
		victim.setForward(s.belowOneOf(2000))
		s.Run(s.belowOneOf(1, 20, 300))
		victim.Kill()
		victim.Start()
	case clockCatchesUp, clockCatchesUpWhileHeard:
		steps := time.Duration(12 + s.draws.IntN(200))
		var took time.Duration
		if kind == clockCatchesUpWhileHeard {
			took = s.belowOneOf(100, 500, 1500)
			s.Heal()
			s.isolate(s.anyMember())
		}
		for range steps {
			victim.setForward(age / steps)
			s.Run(took / steps)
		}
	case clockIsSetInSteps:
		steps := 2 + s.draws.IntN(3)
		for range steps {
			victim.setForward(age / time.Duration(steps))
		}
	default:
		victim.setForward(s.belowOneOf(1, 200, 2000))
	}
	s.flip(6)
	s.loses = nil
	s.Heal()
	s.Run(time.Second)
	return s.Violations()
}

// repeatMessagesToVictim delivers each message again after a delay, and from then on only so.
func (s *flipStorm) repeatMessagesToVictim(delay time.Duration) {
	onlyLateFrom := s.now + delay
	s.loses = func(_, to *Member, message leadership.Message) bool {
		if to != s.victim {
			return false
		}
		s.after(delay, func() {
			to.Do(func(n *leadership.Node, t leadership.Time) { n.Step(t, message) })
		})
		return s.now >= onlyLateFrom
	}
}

// setForward moves both clocks, and lets the process see that.
func (m *Member) setForward(by time.Duration) {
	m.world.tracef("set the clocks of %s forward by %v", m.name, by)
	m.missed -= by
	m.WallOffset += by
	m.Do(func(n *leadership.Node, t leadership.Time) { n.Tick(t) })
}

func TestCornerStorms(t *testing.T) { eachSeed(t, *seeds/10, runCornerStorm) }

func TestAClockThatCatchesUpInSmallStepsHidesNoRollback(t *testing.T) {
	eachSeed(t, *seeds/10, func(seed uint64, trace io.Writer) []string {
		return runCorner(clockCatchesUp+corner(seed/4%2), seed, trace)
	})
}
