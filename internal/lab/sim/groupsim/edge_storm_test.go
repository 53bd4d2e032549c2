package groupsim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"
)

// newEdgeStorm runs a seed up to its snapshot, which is taken just before or during an election on
// slow disks. Some seeds also prefer zones, or have round trips near the longest that count.
func newEdgeStorm(seed uint64, trace io.Writer) *flipStorm {
	s := &flipStorm{World: New(seed, []int{3, 5, 3}[seed%3]), draws: rand.New(rand.NewPCG(seed, 6))}
	s.Trace = trace
	s.victim = s.anyMember()
	s.Serves(time.Second)
	s.faults = []func(*Member){s.heal, s.unseat, s.isolateHolder}
	for _, fault := range []func(*Member){s.pause, s.isolate, s.cutOneWay, s.hang, s.congest} {
		if s.draws.IntN(3) == 0 {
			s.faults = append(s.faults, fault)
		}
	}
	if s.draws.IntN(4) == 0 {
		s.DealZones(stormZones...)
		s.faults = append(s.faults, func(m *Member) { s.PreferZones(string(m.Zone)) })
	}
	s.Run(time.Second + s.belowOneOf(3000))
	for _, m := range s.Members {
		m.DiskTime += s.belowOneOf(1, 500, 1500)
	}
	s.stir(s.belowOneOf(1, 300, 1500))
	return s
}

func (s *flipStorm) unseat(*Member) {
	if leader := s.Leader(); leader != nil {
		s.hang(leader)
		s.handOver(leader)
	}
}

// The victim is spared, since a machine is put back only between two writes.
func (s *flipStorm) hang(m *Member) { m.HangDisk(m != s.victim && !m.hung) }

func (s *flipStorm) congest(m *Member) { m.Lag = s.belowOneOf(1, 260, 520) }

func (s *flipStorm) isolateHolder(*Member) {
	if holder := s.Holder(); holder != nil {
		s.Heal()
		s.Isolate(holder)
	}
}

func runEdgeStorm(seed uint64, trace io.Writer) []string {
	s := newEdgeStorm(seed, trace)
	victim := s.victim
	snapshot := newEdgeStorm(seed, nil).victim
	age := 2001*time.Millisecond + s.belowOneOf(1, 50, 1500)
	s.tracef("take a snapshot of %s", victim.name)
	if holder := s.Holder(); holder != nil && holder != victim && s.draws.IntN(4) == 0 {
		s.Isolate(holder)
		holder.Freeze(age-s.belowOneOf(10, 1000), false)
	}
	stop := s.belowOneOf(1, 1000)
	lastAct := s.belowOneOf(100, 600)
	s.stir(age - stop - lastAct)
	s.isolateHolder(nil)
	s.Run(lastAct)
	s.checker.takeForSame(process{victim.name, victim.life}, process{victim.name, victim.life + 1})
	victim.life++ // This drops the write in flight.
	victim.writing = nil
	victim.kept = nil
	victim.putBackTo(snapshot, stop)
	victim.missed = []time.Duration{age, stop, 0}[s.draws.IntN(3)]
	victim.WallOffset = -victim.missed * time.Duration(s.draws.IntN(2))
	s.tracef("put %s back by %v, and its clock by %v", victim.name, age, victim.missed)
	s.flip(6)
	s.Heal()
	s.Run(time.Second)
	return s.Violations()
}

func TestEdgeStorms(t *testing.T) { eachSeed(t, *seeds/5, runEdgeStorm) }
