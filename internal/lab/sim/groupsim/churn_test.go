package groupsim

import (
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// churn is a storm in which every other fault is a change of members. It goes down to two voters,
// and takes removed members back with whatever disk they have.
func churn(seed uint64, trace io.Writer) (violations []string) {
	defer func() {
		if why := recover(); why != nil {
			violations = []string{fmt.Sprint("panic: ", why)}
		}
	}()
	s := &storm{
		World:      New(seed, 3),
		stopClocks: true,
		mayLose:    1,
		saved:      map[*Member][]leadership.Log{},
	}
	s.Trace = trace
	s.Loss = pick(s.World, 0, 0.02)
	s.Serves(recoveryTime)
	faults := []func(*Member){
		s.crash, s.powerCut, s.freeze, s.partition, s.hangDisk, s.loseDisk, s.handOver,
	}
	for end := s.now + stormTime; s.now < end; s.Run(s.upTo(200 * time.Millisecond)) {
		m := pick(s.World, s.Members...)
		leader := s.Leader()
		s.saved[m] = append(s.saved[m], m.SaveDisk())
		switch {
		case leader == nil || s.random.IntN(2) == 0:
			if s.random.IntN(2) == 0 {
				pick(s.World, faults...)(m)
			}
		case !s.isMember(m) && len(s.Members) < 6 && s.random.IntN(2) == 0:
			s.AddMember(leader)
		case !s.isMember(m):
			if m.disk.Term > 1 { // It has been a member, and may still run.
				s.tracef("take %s back", m.name)
				m.dismissed = m.node != nil
				leader.Do(func(n *leadership.Node, t leadership.Time) {
					_ = n.AddMember(t, 0, m.name, m.listed().Addr)
				})
				s.restartLater(m)
			}
		case len(leader.node.State().Members.Voters()) > 2:
			s.tracef("remove %s", m.name)
			leader.Do(func(n *leadership.Node, t leadership.Time) {
				_ = n.RemoveMember(t, 0, m.name)
			})
		}
	}
	s.Run(5 * time.Second)
	for _, m := range s.Members {
		if s.isMember(m) {
			m.Start()
		}
	}
	s.recover()
	return s.Violations()
}

func TestChurn(t *testing.T) {
	if *seed >= 0 {
		if violations := churn(uint64(*seed), os.Stdout); violations != nil {
			t.Fatal(violations)
		}
		return
	}
	for i := range *seeds / 20 {
		if violations := churn(*first+i, nil); violations != nil {
			t.Errorf("%s; rerun with -run=Churn -seed=%d", violations[0], *first+i)
		}
	}
}
