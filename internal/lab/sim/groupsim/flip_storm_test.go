package groupsim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// flipStorm puts one member back with its memory, while that member completes now one majority and
// now another. Some seeds also have a roll, idle spells, removals, or long pauses of the others.
type flipStorm struct {
	*World
	draws  *rand.Rand
	victim *Member
	faults []func(*Member)
}

// newFlipStorm runs a seed up to its snapshot.
func newFlipStorm(seed uint64, trace io.Writer) *flipStorm {
	s := &flipStorm{World: New(seed, []int{3, 5, 3}[seed%3]), draws: rand.New(rand.NewPCG(seed, 5))}
	s.Trace = trace
	s.victim = s.anyMember()
	s.Serves(time.Second)
	s.faults = []func(*Member){s.isolate, s.cutOneWay, s.cutFromVictim, s.heal, s.handOver}
	for _, fault := range []func(*Member){s.pause, s.pause, s.restart, s.toggleLoad, s.remove} {
		if s.draws.IntN(2) == 0 {
			s.faults = append(s.faults, fault)
		}
	}
	if s.draws.IntN(3) == 0 {
		s.keepRoll(3)
		s.faults = append(s.faults, func(*Member) { setDown(s.draws.IntN(3) > 0, s.keepers...) })
	}
	s.Run(time.Second)
	s.stir(s.belowOneOf(100, 300, 2500))
	return s
}

func (s *flipStorm) anyMember() *Member { return s.Members[s.draws.IntN(len(s.Members))] }

func (s *flipStorm) belowOneOf(limitsMillis ...int) time.Duration {
	return millisBelow(s.draws, limitsMillis[s.draws.IntN(len(limitsMillis))])
}

func (s *flipStorm) heal(*Member) { s.Heal() }

func (s *flipStorm) isolate(m *Member) { s.Isolate(m) }

func (s *flipStorm) cutOneWay(from *Member) {
	if to := s.anyMember(); to != from {
		s.Cut(from, to)
	}
}

func (s *flipStorm) cutFromVictim(m *Member) {
	if m != s.victim {
		s.Cut(m, s.victim)
		s.Cut(s.victim, m)
	}
}

func (s *flipStorm) handOver(*Member) {
	if leader := s.Leader(); leader != nil {
		leader.Do(func(n *leadership.Node, t leadership.Time) { _ = n.Handover(t, "") })
	}
}

func (s *flipStorm) pause(m *Member) {
	if m != s.victim && !m.frozen {
		m.Freeze(s.belowOneOf(1500, 3000, 6000), false)
	}
}

func (s *flipStorm) restart(*Member) {
	s.victim.Kill()
	s.victim.Start()
	s.Run(50 * time.Millisecond)
}

func (s *flipStorm) toggleLoad(*Member) { s.Quiet = !s.Quiet }

func (s *flipStorm) remove(m *Member) {
	if leader := s.Leader(); leader != nil && m != s.victim && len(s.checker.members) > 3 {
		s.tracef("remove %s", m.name)
		m.dismissed = true
		leader.Do(func(n *leadership.Node, t leadership.Time) { _ = n.RemoveMember(t, 0, m.name) })
	}
}

func (s *flipStorm) stir(span time.Duration) {
	for end := s.now + span; s.now < end; {
		s.faults[s.draws.IntN(len(s.faults))](s.anyMember())
		s.Run(min(s.belowOneOf(100, 400, 2000), max(end-s.now, 0)))
	}
}

// flip cuts one majority after another off from the rest. The victim is in each.
func (s *flipStorm) flip(times int) {
	for range times {
		side := []*Member{s.victim}
		for _, i := range s.draws.Perm(len(s.Members)) {
			if s.Members[i] != s.victim && len(side) <= len(s.Members)/2 {
				side = append(side, s.Members[i])
			}
		}
		s.Heal()
		s.Isolate(side...)
		s.Run(s.belowOneOf(60, 250, 700))
	}
}

func runFlipStorm(seed uint64, trace io.Writer) []string {
	s := newFlipStorm(seed, trace)
	victim := s.victim
	snapshot := newFlipStorm(seed, nil).victim
	s.tracef("take a snapshot of %s", victim.name)
	s.stir(2100*time.Millisecond + s.belowOneOf(200, 200, 1000, 1000, 3000, 15_000))
	s.flip(s.draws.IntN(4))
	s.checker.takeForSame(process{victim.name, snapshot.life}, process{victim.name, victim.life})
	victim.putBackTo(snapshot, s.belowOneOf(1, 200))
	clocksSet := s.draws.IntN(3)
	s.tracef("put %s back, and set %d of its clocks", victim.name, clocksSet)
	if clocksSet >= 1 {
		victim.WallOffset = 0
	}
	if clocksSet == 2 {
		victim.missed = 0
	}
	s.Quiet = false
	s.flip(8)
	s.Heal()
	s.Run(time.Second)
	return s.Violations()
}

func TestFlipStorms(t *testing.T) { eachSeed(t, *seeds/20, runFlipStorm) }

// c is paused for as long as b is put back, so their clocks and running times agree again.
func TestAPauseOfTheThirdMemberDoesNotHideARollback(t *testing.T) {
	const age = 6 * time.Second
	for seed, level := range seedsAtEachLevel(3) {
		w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(4 * time.Second) })
		b, a, c := scene{w, t}.three()
		c.Freeze(age, false)
		w.Isolate(c)
		w.Run(age / 2)
		b.Do(func(n *leadership.Node, t leadership.Time) { _ = n.Handover(t, a.name) })
		w.Run(age/2 + 100*time.Millisecond)
		a.Kill()
		b.putBackTo(snapshot.Leader(), 0)
		w.Heal()
		w.Run(2 * time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("seed %d: %s", seed, v[0])
		}
		scene{w, t}.mustServe(time.Second)
	}
}
