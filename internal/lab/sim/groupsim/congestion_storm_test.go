package groupsim

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// congestionStorm puts nothing back, but has every ordinary fault that can raise a doubt. So its
// floors must lose no commit, and no member may take itself for put back.
type congestionStorm struct{ flipStorm }

func (s *congestionStorm) congest(*Member) {
	s.Latency = time.Millisecond + s.belowOneOf(1, 100, 250, 1000)
	s.Loss = []float64{0, 0.05, 0.3, 0.7}[s.draws.IntN(4)]
	s.tracef("latency %v, loss %v", s.Latency, s.Loss)
}

func (s *congestionStorm) slowDisk(m *Member) {
	m.DiskTime = time.Millisecond + s.belowOneOf(1, 300, 3000)
}

func (s *congestionStorm) freeze(m *Member) {
	if !m.frozen {
		m.Freeze(s.belowOneOf(1500, 3000, 6000), false)
	}
}

func (s *congestionStorm) stopOrStart(m *Member) {
	if m.node == nil {
		m.Start()
	} else {
		m.Crash()
	}
}

func (s *congestionStorm) prefer(*Member) {
	s.PreferZones([]string{"", "east", "far,west"}[s.draws.IntN(3)])
}

func runCongestionStorm(seed uint64, trace io.Writer) []string {
	s := new(congestionStorm)
	s.World = New(seed, []int{3, 5, 3}[seed%3])
	s.draws = rand.New(rand.NewPCG(seed, 6))
	s.Trace = trace
	s.Serves(time.Second)
	s.DealZones("east", "west", "far")
	s.Serves(time.Second)
	if s.draws.IntN(3) == 0 {
		s.keepRoll(3)
	}
	s.Run(time.Second)
	s.faults = []func(*Member){
		s.isolate, s.cutOneWay, s.heal, s.heal, s.handOver, s.toggleLoad, s.congest, s.congest,
		s.slowDisk, s.freeze, s.freeze, s.stopOrStart, (*Member).Start, s.prefer,
	}
	before := s.checker.members
	s.stir(5*time.Second + s.belowOneOf(5000, 15_000))

	// A minority stays dead, and the rest stay slow.
	s.Heal()
	s.Quiet = false
	s.Latency = time.Millisecond + s.belowOneOf(1, 30, 80)
	s.Loss = []float64{0, 0.05}[s.draws.IntN(2)]
	var dead int
	for _, m := range s.Members {
		m.DiskTime = time.Millisecond + s.belowOneOf(1, 100, 1000)
		m.Start()
		allVote := len(s.checker.members.Voters()) == len(s.Members) && !s.mayLackAVote()
		if allVote && dead < len(s.Members)/2 && s.draws.IntN(2) == 0 {
			m.Kill()
			dead++
		}
		s.tracef("%s has a disk of %v, latency %v, loss %v", m.name, m.DiskTime, s.Latency, s.Loss)
	}
	if !s.Serves(40 * time.Second) {
		s.violatef("P8: a majority does not serve")
		for _, m := range s.Members {
			s.tracef("%+v", m.Status())
		}
	}
	for i, m := range s.checker.members {
		if m.Voter != before[i].Voter {
			s.violatef("%s has rejoined, although its disk was never put back", m.Name)
		}
	}
	return s.Violations()
}

func TestCongestionStorms(t *testing.T) { eachSeed(t, *seeds/20, runCongestionStorm) }

// mayLackAVote says whether any log has taken a member's vote away. A majority may have stored
// that although no member has applied it yet.
func (w *World) mayLackAVote() bool {
	return slices.ContainsFunc(w.Members, func(m *Member) bool {
		log := m.disk
		if m.node != nil && !m.frozen {
			log = m.node.RecoveryInfo(m.time()).Log
		}
		return len(log.Last().Members.Voters()) < len(w.Members)
	})
}

// The member that returns completes its own demotion, and is then no majority with the other.
func TestTwoMembersComeBackIfTheThirdDiesDuringADemotion(t *testing.T) {
	s := sceneWithRoll(t, 0, 3)
	_, b, c := s.three()
	s.recoverUnattended()
	c.Kill()
	s.Run(9900 * time.Millisecond)
	if !s.RunUntil(time.Second, s.mayLackAVote) {
		t.Fatal("no demotion is proposed")
	}
	b.Kill()
	c.DiskTime = 519 * time.Millisecond
	c.Start()
	s.Loss = 0.05
	s.Run(2 * time.Second)
	if took := s.timeToCommit(); took > 45*time.Second {
		t.Fatalf("that took %v", took)
	}
}
