package groupsim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// harsh is Storm on a bad network: long delays, heavy loss, and links that fail one by one and stay
// down. With leastVoters above zero the group also shrinks to that many, and takes its members
// back. Nobody updates --peers meanwhile.
func harsh(seed uint64, leastVoters int, trace io.Writer) *World {
	size := []int{3, 5}[seed%2]
	s := &storm{
		World:      New(seed, size),
		stopClocks: true,
		mayLose:    size / 2,
		saved:      map[*Member][]leadership.Log{},
	}
	s.Trace = trace
	s.Loss = pick(s.World, 0, 0.02, 0.15, 0.3)
	s.Latency = pick(s.World, 100*time.Microsecond, 5*time.Millisecond, 40*time.Millisecond)
	s.Serves(recoveryTime)
	loseDisk := func(m *Member) {
		// One disk must be a minority.
		if leastVoters == 0 || len(s.checker.members.Voters()) >= 3 {
			s.loseDisk(m)
		}
	}
	faults := []func(*Member){
		s.crash, s.powerCut, s.freeze, s.cutLink, s.cutLink, s.cutLink, s.hangDisk, s.slowDisk,
		loseDisk, loseDisk, s.handOver, s.reserveIDs,
	}
	if leastVoters > 0 {
		s.mayLose = 1
		change := func(m *Member) { s.removeOrTakeBack(m, leastVoters) }
		faults = append(faults, slices.Repeat([]func(*Member){change}, 10)...)
	}
	gap := pick(s.World, 100*time.Millisecond, 400*time.Millisecond, time.Second)
	for end := s.now + 15*time.Second; s.now < end; s.Run(s.upTo(gap)) {
		m := pick(s.World, s.Members...)
		s.saved[m] = append(s.saved[m], m.SaveDisk())
		pick(s.World, faults...)(m)
	}
	s.Run(8 * time.Second)
	s.Loss = 0
	s.Run(3 * time.Second)
	for _, m := range s.Members {
		if s.isMember(m) {
			m.Start()
		}
	}
	s.finishHarsh()
	return s.World
}

// finishHarsh lets the operator act only in the two cases for which docs/recovery.md sends for him.
// Both need a group with so few voters that old disks could be a majority of them.
func (s *storm) finishHarsh() {
	fewVoters := s.count(func(m *Member) bool {
		return s.isMember(m) && !m.disk.Empty() && 2*(fewestVoters(m.disk)/2+1) < len(m.peers)
	})
	if fewVoters == 0 || s.Serves(recoveryTime) {
		s.recover()
		return
	}
	operator := withOperator(s)
	for _, m := range s.Members {
		operator.startedWith[process{m.name, m.life}] = m.peers.String()
	}
	operator.finish()
}

// cutLink cuts one link for a time of its own.
func (s *storm) cutLink(m *Member) {
	other := pick(s.World, s.machines()...)
	s.Cut(m, other)
	s.Cut(other, m)
	s.after(s.upTo(8*time.Second), func() { scene{World: s.World}.reconnect(m, other) })
}

func (s *storm) removeOrTakeBack(m *Member, leastVoters int) {
	leader := s.Leader()
	switch {
	case leader == nil:
		// There is nobody to ask.
	case !s.isMember(m):
		m.dismissed = m.node != nil
		leader.Do(func(n *leadership.Node, t leadership.Time) {
			_ = n.AddMember(t, 0, m.name, m.listed().Addr)
		})
		s.restartLater(m)
	case len(leader.node.State().Members.Voters()) > leastVoters:
		leader.Do(func(n *leadership.Node, t leadership.Time) { _ = n.RemoveMember(t, 0, m.name) })
	}
}

//suite:long
func TestHarsh(t *testing.T) {
	for mode, leastVoters := range map[string]int{"fixed": 0, "two": 2, "one": 1} {
		t.Run(mode, func(t *testing.T) {
			eachSeed(t, *seeds/10, func(seed uint64, trace io.Writer) []string {
				return harsh(seed, leastVoters, trace).Violations()
			})
		})
	}
}
