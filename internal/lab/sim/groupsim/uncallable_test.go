package groupsim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// failCalls tells each member the outcome of its trial calls.
func (s scene) failCalls(fail func(from, to *Member) bool) {
	for _, from := range s.Members {
		var names []string
		for _, to := range s.Members {
			if from != to && fail(from, to) {
				names = append(names, to.name)
			}
		}
		from.Do(func(n *leadership.Node, now leadership.Time) { n.ObserveCalls(now, names) })
	}
}

func (s scene) mustLoseTheLead(m *Member, within time.Duration) {
	s.t.Helper()
	if !s.RunUntil(within, func() bool { return s.Leader() != nil && s.Leader() != m }) {
		s.t.Fatalf("no other member leads %v after calls to the leader began to fail", within)
	}
	s.Run(time.Second)
	s.keepsServing(5*time.Second, func() {})
}

func TestALeaderThatCannotBeCalledHandsOver(t *testing.T) {
	for _, group := range []struct{ size, dead int }{{3, 0}, {3, 1}, {5, 0}, {5, 2}} {
		play(t, group.size, func(s scene) {
			stuck := s.Leader()
			for _, m := range s.followers()[:group.dead] {
				m.Kill()
			}
			s.Run(time.Second)
			s.failCalls(func(_, to *Member) bool { return to == stuck })
			s.mustLoseTheLead(stuck, 300*time.Millisecond)
		})
	}
}

func TestALeaderWhoseLargeEntryCannotLeaveFallsSilent(t *testing.T) {
	for _, size := range []int{3, 5} {
		play(t, size, func(s scene) {
			holed := s.Leader()
			isLarge := func(e *pb.Entry) bool { return len(e.Data) > 1400 }
			s.loses = func(from, _ *Member, m leadership.Message) bool {
				return from == holed && slices.ContainsFunc(m.Raft.GetEntries(), isLarge)
			}
			holed.Do(func(n *leadership.Node, now leadership.Time) {
				records := map[string][]byte{"rule": make([]byte, 2000)}
				if err := n.Propose(now, n.Status().Term, 0, 0, records); err != nil {
					t.Fatal(err)
				}
			})
			s.Run(6 * time.Second)
			s.failCalls(func(from, to *Member) bool { return from == holed || to == holed })
			s.mustLoseTheLead(holed, 2*time.Second)
		})
	}
}

func TestFailingCallsMoveNoLeadWhereThatCannotHelp(t *testing.T) {
	play(t, 3, func(s scene) {
		link := []*Member{s.Leader(), s.followers()[0]}
		s.failCalls(func(from, to *Member) bool {
			return slices.Contains(link, from) && slices.Contains(link, to)
		})
		s.keepsServing(5*time.Second, func() {})

		// The complaints arrive one by one, which may cost a handover before all are known.
		s.failCalls(func(_, _ *Member) bool { return true })
		s.Run(time.Second)
		s.keepsServing(5*time.Second, func() {})
	})
}

func TestEachRuleForUncallableLeadersIsNeeded(t *testing.T) {
	const file = "internal/consensus/leadership/uncallable.go"
	for _, m := range []struct{ name, old, new, by, says string }{
		{"no handover", "n.raft.BasicStatus().LeadTransferee == 0", "false",
			"ThatCannotBeCalled", "no other member"},
		{"no abdication", "return since != 0 &&", "return false &&",
			"LargeEntryCannotLeave", "no other member"},
		{"one complaint is enough", "2*complaining > heard", "2*complaining >= heard",
			"FailingCallsMoveNoLead", "needless election"},
		{"any successor will do", "p.last.Uncallable || ", "",
			"FailingCallsMoveNoLead", "needless election|no answer"},
	} {
		t.Run(m.name, func(t *testing.T) {
			edit := mutant.Edit{File: file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/lab/sim/groupsim", m.by, m.says, edit)
		})
	}
}
