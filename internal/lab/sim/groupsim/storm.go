package groupsim

import (
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/version"
)

const (
	stormTime = 6 * time.Second
	// recoveryTime is how long a group may take to serve again once every fault has ended.
	recoveryTime = 10 * time.Second
	century      = 100 * 365 * 24 * time.Hour
)

// storm draws faults that the group must survive. Each seed leaves some kinds out, so that the
// others come more often (swarm testing).
type storm struct {
	*World
	// stopClocks makes a frozen member's monotonic clock stand still too.
	stopClocks bool
	// mayLose is how many members may have lost state at once, and how many wall clocks may be
	// wrong.
	mayLose int
	saved   map[*Member][]leadership.Log
	ids     uint64
}

// Storm runs one seed: a few seconds of faults, and then a recovery.
func Storm(seed uint64, trace io.Writer) *World { return runStorm(seed, trace, stormKind{}) }

// UpgradeStorm is a Storm on a group that has just been upgraded from format level 1. In half of
// the seeds, the operator tries to finalize among the faults.
func UpgradeStorm(seed uint64, trace io.Writer) *World {
	return runStorm(seed, trace, stormKind{isUpgraded: true})
}

type stormKind struct{ isUpgraded, hasZones bool }

func runStorm(seed uint64, trace io.Writer, kind stormKind) *World {
	level := version.MaxFormatLevel
	if kind.isUpgraded {
		level = 1
	}
	size := []int{3, 5, 3, 5, 3, 5, 1}[seed%7]
	mode := seed / 7 % 4
	s := &storm{
		World:      NewAtLevel(seed, size, level),
		stopClocks: mode > 1,
		mayLose:    size / 2,
		saved:      map[*Member][]leadership.Log{},
	}
	s.Trace = trace
	s.Latency = pick(s.World, 100*time.Microsecond, time.Millisecond, 15*time.Millisecond)
	s.Loss = pick(s.World, 0, 0.01, 0.05)

	faults := []func(*Member){
		s.crash, s.crash, s.powerCut, s.freeze, s.partition, s.partition, s.hangDisk, s.slowDisk,
		s.stepWall, s.loseDisk, s.loseDisk, s.handOver,
	}
	faults = slices.DeleteFunc(faults, func(func(*Member)) bool { return s.random.IntN(3) == 0 })
	faults = append(faults, s.reserveIDs)
	if size > 1 && s.random.IntN(4) == 0 {
		faults = append(faults, s.changeMembers)
		s.mayLose = 1
	}
	if s.random.IntN(8) > 0 { // Otherwise the faults meet a group that is still forming.
		s.Serves(recoveryTime)
	}
	if kind.isUpgraded {
		s.upgrade()
	}
	if kind.hasZones {
		s.DealZones(stormZones...)
		s.changePreference(nil)
		faults = append(faults, s.changePreference, s.loseZone, s.loseZone)
	}
	if kind.isUpgraded && s.random.IntN(2) == 0 {
		faults = append(faults, s.finalize, s.finalize)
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

func (s *storm) upgrade() {
	s.Serves(recoveryTime)
	s.firstLevel = version.MaxFormatLevel
	for _, m := range s.Members {
		m.MaxFormatLevel = version.MaxFormatLevel
		m.Crash()
		m.Start()
		s.Serves(recoveryTime)
	}
}

// finalize is often followed at once by a fault, since the switch takes only a moment.
func (s *storm) finalize(*Member) {
	leader := s.Leader()
	if leader == nil || leader.node.State().ActiveFormatLevel() > 1 {
		return
	}
	s.tracef("finalize")
	leader.Do(func(n *leadership.Node, t leadership.Time) {
		_ = n.RaiseFormatLevel(t, 0, leadership.NoLevelLimit)
	})
	s.Run(s.upTo(4*s.Latency + 2*time.Millisecond))
	pick(s.World, s.crash, s.freeze, s.partition, s.reserveIDs)(leader)
}

// lasting draws how long a fault lasts: often less than an election, and sometimes longer than the
// 3 s by which the ceiling runs ahead.
func (s *storm) lasting() time.Duration {
	return s.upTo(pick(s.World, 20*time.Millisecond, 300*time.Millisecond, 300*time.Millisecond,
		time.Second, 4*time.Second))
}

func (s *storm) restartLater(m *Member) {
	s.after(s.lasting(), m.Start)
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
	case 2: // Only one link is cut, so both sides still reach the others.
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
			_ = n.Propose(t, m.serving.Fence().Term, s.ids, s.ids, nil)
		})
	}
}

// changeMembers keeps between three and five voters. A removed member is left running, to do what
// harm it can.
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
	m.peers = append(slices.Clone(leader.node.State().Members), m.listed())
	leader.Do(func(n *leadership.Node, t leadership.Time) {
		_ = n.AddMember(t, 0, m.name, m.listed().Addr)
	})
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

// recover ends every fault, and requires that all members are admitted and that the group serves.
func (s *storm) recover() {
	s.Heal()
	s.Loss = 0
	for _, m := range s.Members {
		m.HangDisk(false)
		m.DiskTime = time.Millisecond
	}
	allAdmitted := func() bool {
		return s.count(func(m *Member) bool {
			return s.isMember(m) &&
				(m.node == nil || m.frozen || m.termReply().From == 0)
		}) == 0
	}
	recovers := func() bool {
		return s.RunUntil(recoveryTime, allAdmitted) && s.Serves(recoveryTime)
	}
	if recovers() {
		return
	}
	if awaited := s.awaitedOutsiders(); awaited != nil {
		s.followAdvice(awaited)
		if recovers() {
			return
		}
	}
	if s.stoppedWithFewVoters() {
		s.recoverGeneration()
		if recovers() {
			return
		}
	}
	for _, m := range s.Members {
		s.tracef("%+v", m.Status())
	}
	s.violatef("the group did not recover")
}

// stoppedWithFewVoters says whether the group rightly waits for `meridian recover`: a status says
// so, and in the best log a majority of the voters really is a minority of the members, or there
// are fewer than three voters, and no third member that has had a vote.
func (s *storm) stoppedWithFewVoters() bool {
	var best leadership.Log
	advised := false
	for _, m := range s.Members {
		if m.node != nil && leadership.CompareLogs(m.disk, best) > 0 {
			best = m.disk
		}
		advised = advised || strings.Contains(m.Status().Waiting, "the group stopped while it had")
	}
	hasFew := func(members leadership.Members) bool {
		voters := len(members.Voters())
		isSmall := voters == 1 || (voters == 2 && len(members.Intended()) == 2)
		return 2*(voters/2+1) < len(members) || isSmall
	}
	return advised && s.count(func(m *Member) bool {
		return leadership.CompareLogs(m.disk, best) == 0 &&
			(hasFew(m.disk.StateAt(m.disk.Commit).Members) || hasFew(m.disk.Last().Members))
	}) > 0
}

// recoverGeneration runs `meridian recover` on one member after another, until there is a leader.
func (s *storm) recoverGeneration() {
	s.advised = true
	for _, m := range s.Members {
		if s.Leader() == nil && m.node != nil && s.isMember(m) {
			recoveryRun{asked: m}.begin()
			s.runBesidesWaits(2 * time.Second)
		}
	}
}

// awaitedOutsiders returns the machines that the group waits for, if that is the wait which
// docs/recovery.md describes under "Changing members", and otherwise nil. All of this must hold:
//
//   - Every member runs, and too few of the voters have verified disks to elect a leader.
//   - A majority of the voters in some member's log is a minority of some member's list, so that
//     old disks could hide a larger group.
//   - The statuses name only machines that are stopped, and are not members.
func (s *storm) awaitedOutsiders() (awaited []*Member) {
	fewest := leadership.MaxMembers
	largest := 0
	verified := 0
	var names []string
	for _, m := range s.Members {
		listed, isMember := s.checker.members.Find(m.listed().ID())
		if !isMember {
			continue
		}
		if m.node == nil {
			return nil
		}
		if !listed.Learner && m.termReply().From == listed.Voter {
			verified++
		}
		if !m.disk.Empty() {
			fewest = min(fewest, fewestVoters(m.disk))
		}
		largest = max(largest, len(m.peers), len(m.disk.Last().Members))
		names = append(names, m.Status().WaitingFor...)
	}
	if verified > len(s.checker.members.Voters())/2 || 2*(fewest/2+1) >= largest {
		return nil
	}
	for _, m := range s.Members {
		if !slices.Contains(names, m.name) {
			continue
		}
		if m.node != nil || s.isMember(m) {
			return nil
		}
		awaited = append(awaited, m)
	}
	return awaited
}

// followAdvice does what the statuses ask of an operator. A machine that was being added is
// started. One that has been removed stays stopped, and the members restart without it in --peers.
func (s *storm) followAdvice(awaited []*Member) {
	s.advised = true
	list, _ := leadership.ParseMembers(s.checker.members.String())
	for _, outsider := range awaited {
		s.tracef("the operator is told that the group waits for %s", outsider.name)
		beingAdded := s.count(func(m *Member) bool {
			_, before := m.disk.StateAt(m.disk.Commit).Members.Find(outsider.listed().ID())
			_, after := m.disk.Last().Members.Find(outsider.listed().ID())
			return after && !before
		}) > 0
		if beingAdded {
			outsider.Start()
			continue
		}
		for _, m := range s.Members {
			if _, lists := m.peers.Find(outsider.listed().ID()); lists && s.isMember(m) {
				m.Kill()
				m.peers = list
				m.Start()
			}
		}
	}
}

func fewestVoters(l leadership.Log) int {
	return min(len(l.StateAt(l.Commit).Members.Voters()), len(l.Last().Members.Voters()))
}
