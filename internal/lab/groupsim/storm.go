package groupsim

import (
	"io"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/leadership"
)

const (
	stormTime = 6 * time.Second
	// recoveryTime is how long a group may take to serve again once every fault has ended.
	recoveryTime = 10 * time.Second
	century      = 100 * 365 * 24 * time.Hour
)

// storm draws faults that the group must survive. Each seed leaves some kinds out, so that the rest come thicker.
type storm struct {
	*World
	// stopClocks is never combined with leaders on their lease alone, which are known not to survive it.
	stopClocks, mixModes bool
	// mayLose is how many members may have lost state at once, and how many wall clocks may be wrong.
	mayLose int
	saved   map[*Member][]leadership.Log
	ids     uint64
}

// Storm runs one seed: a few seconds of faults, and then a recovery.
func Storm(seed uint64, trace io.Writer) *World {
	size := []int{3, 5, 3, 5, 3, 5, 1}[seed%7]
	mode := seed / 7 % 4
	s := &storm{World: New(seed, size, mode == 0), mixModes: mode == 1, stopClocks: mode > 1, mayLose: size / 2, saved: map[*Member][]leadership.Log{}}
	s.Trace = trace
	s.Latency = pick(s.World, 100*time.Microsecond, time.Millisecond, 15*time.Millisecond)
	s.Loss = pick(s.World, 0, 0.01, 0.05)

	faults := []func(*Member){s.crash, s.crash, s.powerCut, s.freeze, s.partition, s.partition, s.hangDisk, s.slowDisk, s.stepWall, s.loseDisk, s.loseDisk, s.handOver}
	faults = slices.DeleteFunc(faults, func(func(*Member)) bool { return s.random.IntN(3) == 0 })
	faults = append(faults, s.reserveIDs)
	if size > 1 && s.random.IntN(4) == 0 {
		faults, s.mayLose = append(faults, s.changeMembers), 1
	}
	if s.random.IntN(8) > 0 { // Otherwise the faults meet a group that is still forming.
		s.Serves(recoveryTime)
	}
	gap := pick(s.World, 60*time.Millisecond, 250*time.Millisecond, 600*time.Millisecond)
	for end := s.now + stormTime; s.now < end; s.Run(s.upTo(gap)) {
		victim := pick(s.World, s.Members...)
		s.saved[victim] = append(s.saved[victim], victim.SaveDisk())
		if leader := s.Leader(); leader != nil && s.random.IntN(3) == 0 {
			victim = leader
		}
		pick(s.World, faults...)(victim)
	}
	s.recover()
	return s.World
}

func pick[T any](w *World, choices ...T) T { return choices[w.random.IntN(len(choices))] }

// lasting is how long a fault lasts: often less than an election, sometimes more than the ceiling's window.
func (s *storm) lasting() time.Duration {
	return s.upTo(pick(s.World, 20*time.Millisecond, 300*time.Millisecond, 300*time.Millisecond, time.Second, 4*time.Second))
}

func (s *storm) restartLater(m *Member) {
	s.after(s.lasting(), func() {
		if s.mixModes {
			m.LeaseOnly = s.random.IntN(2) == 0
		}
		m.Start()
	})
}

func (s *storm) crash(m *Member) {
	pick(s.World, m.Crash, m.Crash, m.Kill, m.Reboot)()
	s.restartLater(m)
}

func (s *storm) powerCut(*Member) {
	for _, m := range s.Members {
		if s.random.IntN(3) > 0 {
			m.Reboot()
			s.restartLater(m)
		}
	}
}

func (s *storm) freeze(m *Member) { m.Freeze(s.lasting(), s.stopClocks) }

func (s *storm) partition(m *Member) {
	other := pick(s.World, s.Members...)
	switch s.random.IntN(4) {
	case 0:
		s.Isolate(m)
	case 1:
		s.Isolate(m, other)
	case 2: // Bridged.
		s.Cut(m, other)
		s.Cut(other, m)
	case 3:
		deaf := s.random.IntN(2) == 0
		for _, other := range s.Members {
			if deaf {
				s.Cut(other, m)
			} else {
				s.Cut(m, other)
			}
		}
	}
	s.after(s.lasting(), s.Heal)
}

func (s *storm) hangDisk(m *Member) {
	m.HangDisk(true)
	s.after(s.lasting(), func() { m.HangDisk(false) })
}

func (s *storm) slowDisk(m *Member) {
	m.DiskTime = s.upTo(600 * time.Millisecond)
	s.after(s.lasting(), func() { m.DiskTime = time.Millisecond })
}

func (s *storm) stepWall(m *Member) {
	if m.WallOffset != 0 || s.count(func(m *Member) bool { return m.WallOffset != 0 }) < s.mayLose {
		m.WallOffset = pick(s.World, 0, time.Hour, -time.Hour, century, -century)
		s.tracef("wall clock of %s is off by %v", m.name, m.WallOffset)
	}
}

func (s *storm) loseDisk(m *Member) {
	if !m.damaged && s.count(func(m *Member) bool { return m.damaged }) >= s.mayLose {
		return
	}
	m.PutBackDisk(pick(s.World, append(s.saved[m], leadership.Log{})...))
	if s.random.IntN(2) == 0 {
		m.Reboot()
	}
	s.restartLater(m)
}

func (s *storm) handOver(m *Member) {
	m.Do(func(n *leadership.Node, t leadership.Time) { _ = n.Handover(t, "") })
}

func (s *storm) reserveIDs(*Member) {
	for _, m := range s.Members {
		s.ids++
		m.Do(func(n *leadership.Node, t leadership.Time) {
			_ = n.Propose(t, m.stance.Fence().Term, s.ids, s.ids, nil)
		})
	}
}

// changeMembers keeps between three and five voters. A removed member is left running, to do what harm it can.
func (s *storm) changeMembers(m *Member) {
	leader := s.Leader()
	if leader == nil {
		return
	}
	members := leader.node.State().Members
	if len(members.Voters()) > 3 && s.random.IntN(2) == 0 {
		s.tracef("remove %s", m.name)
		leader.Do(func(n *leadership.Node, t leadership.Time) { _ = n.RemoveMember(t, 0, m.name) })
	} else if len(members) < 5 && len(s.Members) < 8 {
		s.AddMember(leader)
	}
}

// AddMember has the leader add a member, which starts once that has been committed.
func (w *World) AddMember(leader *Member) *Member {
	m := w.addMember()
	w.tracef("add %s", m.name)
	m.LeaseOnly, m.peers = leader.LeaseOnly, append(slices.Clone(leader.node.State().Members), m.listed())
	leader.Do(func(n *leadership.Node, t leadership.Time) { _ = n.AddMember(t, 0, m.name, m.listed().Addr) })
	var start func()
	start = func() {
		if w.isMember(m) {
			m.Start()
		} else {
			w.after(50*time.Millisecond, start)
		}
	}
	start()
	return m
}

func (s *storm) count(is func(*Member) bool) (n int) {
	for _, m := range s.Members {
		if is(m) {
			n++
		}
	}
	return n
}

func (s *storm) recover() {
	s.Heal()
	s.Loss = 0
	for _, m := range s.Members {
		m.HangDisk(false)
		m.DiskTime = time.Millisecond
	}
	whole := func() bool {
		return s.count(func(m *Member) bool {
			return s.isMember(m) && (m.node == nil || m.frozen || m.stance.Vouch(0, 0).From == 0)
		}) == 0
	}
	if !s.RunUntil(recoveryTime, whole) || !s.Serves(recoveryTime) {
		for _, m := range s.Members {
			s.tracef("%+v", m.Status())
		}
		s.violatef("the group did not recover")
	}
}
