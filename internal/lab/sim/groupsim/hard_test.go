package groupsim

import (
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/recovery"
)

// A hard storm adds to the faults of Storm everything that an operator can do to a member: it
// recovers, restores and founds, shrinks the group to one voter and grows it, and moves and clones
// members. It stays within the assumptions of docs/promises.md in three ways:
//
//   - Members with an old disk or a running second copy are a minority (mayHarm).
//   - A member that did not answer a recovery stays stopped until the new generation serves (bar).
//   - When the group grows, every member's --peers is brought up to date for its next start.
//
// Once the faults end, the group must serve again by itself. The operator steps in only where
// docs/recovery.md asks for that (finish).
type hardStorm struct {
	*storm
	rare
	rules rules
	// changes, disasters and copies say which kinds of fault this seed has.
	changes, disasters, copies bool
	// moreFaults are drawn too.
	moreFaults []func(*Member)

	// snapshots are earlier disks by the member's name, from either of its machines.
	snapshots map[string][]leadership.Log
	backups   []leadership.State
	// suspects are the machines whose disk may be old, with the voter ID that the disk then had.
	suspects map[*Member]leadership.ID
	// awaited is the generation that must serve before the barred machines may start again.
	awaited uint64
	// promised is the latest generation that any recovery has promised.
	promised uint64
	// list is the committed list of members, in the form of --peers.
	list leadership.Members
	// startedWith is the --peers of each running process.
	startedWith map[process]string
	calm        bool
	// waited is the time that the storm has spent in the waits of recoveries and restores.
	waited time.Duration
}

// hardStormTime leaves room for a demotion, which takes 10 s of silence, and for faults after it.
const hardStormTime = 18 * time.Second

func newHardStorm(seed uint64, trace io.Writer) *hardStorm {
	size := []int{3, 5, 3}[seed%3]
	kinds := seed / 3 % 8
	s := withOperator(&storm{World: New(seed, size), stopClocks: true})
	s.changes = kinds&1 != 0
	s.disasters = kinds&2 != 0
	s.copies = kinds&4 != 0
	s.Trace = trace
	s.Latency = pick(s.World, 100*time.Microsecond, time.Millisecond, 15*time.Millisecond)
	s.Loss = pick(s.World, 0, 0, 0.02, 0.1)
	return s
}

func withOperator(plain *storm) *hardStorm {
	s := &hardStorm{
		storm:       plain,
		rare:        newRare(),
		rules:       newRules(),
		snapshots:   map[string][]leadership.Log{},
		suspects:    map[*Member]leadership.ID{},
		list:        plain.Members[0].peers,
		startedWith: map[process]string{},
	}
	s.watch = s.watchProcess
	return s
}

func (s *hardStorm) run() {
	faults := []func(*Member){
		s.crash, s.crash, s.powerCut, s.freeze, s.partition, s.cutLink, s.hangDisk, s.slowDisk,
		s.handOver, s.loseDisk, s.loseDisk, s.jumpMonotonicClock, s.stayAway, s.initAgain,
	}
	faults = slices.DeleteFunc(faults, func(func(*Member)) bool { return s.random.IntN(4) == 0 })
	faults = append(faults, s.crash)
	faults = append(faults, s.moreFaults...)
	if s.changes {
		faults = append(faults, s.shrink, s.shrink, s.shrink, s.grow, s.grow)
	}
	if s.disasters {
		faults = append(faults, s.disaster, s.recoverAnywhere, s.recoverAnywhere)
	}
	if s.copies {
		faults = append(faults, s.move, s.moveBack, s.moveBack, s.clone, s.swapAddress)
	}
	if s.random.IntN(4) == 0 {
		s.foundEverywhere()
	} else {
		s.Serves(recoveryTime)
	}
	s.keepReserving()
	gap := pick(s.World, 150*time.Millisecond, 500*time.Millisecond, 1500*time.Millisecond)
	for end := s.now + hardStormTime; s.now-s.waited < end; s.Run(s.upTo(gap)) {
		// A plan's wait does not count as part of the storm. Some faults fall into it all the same.
		if s.now < s.waitEnds && s.random.IntN(4) > 0 {
			s.waited += s.outwait()
			s.Run(s.upTo(gap) / 2)
		}
		s.tidy()
		s.noteIf(s.statusSays("it had one voter"), soleVoterNeededRecovery)
		victim := pick(s.World, s.Members...)
		s.snapshot(victim)
		leader := s.Leader()
		if slices.Contains(s.Members, leader) && s.random.IntN(4) == 0 {
			victim = leader
		}
		pick(s.World, faults...)(victim)
	}
	s.finish()
	if len(s.checker.members) == 3 && len(s.Members) == 3 && s.random.IntN(4) == 0 {
		s.rebootAfterDemotion()
		s.finish()
	}
}

// rebootAfterDemotion follows a storm, since a storm seldom leaves two members in peace for 10 s.
func (s *hardStorm) rebootAfterDemotion() {
	absent := pick(s.World, s.Members...)
	absent.Kill()
	s.Run(11 * time.Second)
	for range 4 {
		m := pick(s.World, s.Members...)
		if m != absent {
			s.snapshot(m)
			m.Reboot()
			m.Start()
		}
		s.Run(s.upTo(time.Second))
	}
	absent.Start()
}

// watchProcess is the operator's bookkeeping, and is called after each event of each process.
func (s *hardStorm) watchProcess(m *Member, ready leadership.Ready) {
	s.rare.observe(m, ready)
	s.rules.check(m, ready)
	if m.disk.NewVoter && ready.Write != nil {
		s.snapshot(m) // A disk from just after an admission or a recovery is the most harmful.
	}
	if ready.Write != nil && m.serving.Leads() && s.disasters && !s.calm {
		s.strikeOnlyVoter(m)
	}
	self := process{m.name, m.life}
	if s.startedWith[self] == "" {
		s.startedWith[self] = m.peers.String()
	}
	sameName := func(a, b leadership.Member) bool { return a.Name == b.Name }
	if s.checker.members != nil && !slices.EqualFunc(s.list, s.checker.members, sameName) {
		s.updatePeers()
	}
	if ready.Err != nil {
		m.mislisted = s.startedWith[self] != s.list.String() || m.dismissed || s.outlisted(m)
		if s.isMember(m) {
			m.peers = s.list
			s.restartLater(m)
		}
	}
}

// outlisted says that a member is empty, and so is a majority that still runs with an earlier
// --peers. Nothing tells such a member which of the lists is right, so it must stop.
func (s *hardStorm) outlisted(m *Member) bool {
	stale := s.count(func(other *Member) bool {
		isEmpty := other.node != nil && other.node.State().Cluster == 0
		return isEmpty && s.startedWith[process{other.name, other.life}] != s.list.String()
	})
	return m.node.State().Cluster == 0 && stale > len(s.list)/2
}

// strikeOnlyVoter sometimes reboots a leader that has admitted two learners and promoted neither.
// That state lasts for a round trip, so a fault at a random time would hardly ever meet it.
func (s *hardStorm) strikeOnlyVoter(leader *Member) {
	members := leader.node.State().Members
	admitted := slices.DeleteFunc(slices.Clone(members), func(m leadership.Member) bool {
		return m.Voter == 0
	})
	if len(members.Voters()) == 1 && len(admitted) >= 3 && s.random.IntN(4) == 0 {
		leader.after(0, func() {
			leader.Reboot()
			s.restartLater(leader)
		})
	}
}

// updatePeers always adds a new member to --peers, and sometimes leaves a removed one in.
func (s *hardStorm) updatePeers() {
	before := s.list
	s.list, _ = leadership.ParseMembers(s.checker.members.String())
	for _, m := range s.machines() {
		_, wasMember := before.Find(m.listed().ID())
		m.dismissed = m.node != nil && (m.dismissed || !wasMember || !s.isMember(m))
		lacking := slices.ContainsFunc(s.list, func(listed leadership.Member) bool {
			return !slices.Contains(m.peers, listed)
		})
		if s.isMember(m) && (lacking || s.random.IntN(2) == 0) {
			m.peers = s.list
		}
		if s.isMember(m) && !wasMember && slices.Contains(s.Members, m) {
			s.restartLater(m)
		}
	}
}

func (s *hardStorm) snapshot(m *Member) {
	name := m.listed().Name
	s.snapshots[name] = append(s.snapshots[name], m.SaveDisk())
}

// keepReserving has every leader reserve IDs all the time, so that the loss of any entry shows.
func (s *hardStorm) keepReserving() {
	for _, m := range s.machines() {
		if m.node != nil && m.serving.Leads() {
			s.ids = max(s.ids, m.node.State().IDs) + 1
			m.Do(func(n *leadership.Node, t leadership.Time) {
				_ = n.Propose(t, m.serving.Fence().Term, s.ids, s.ids, nil)
			})
		}
	}
	s.after(s.upTo(300*time.Millisecond), s.keepReserving)
}

// tidy clears the suspects that have been admitted again, lets barred machines back in, and now
// and then takes a backup.
func (s *hardStorm) tidy() {
	for m, was := range s.suspects {
		if m.node != nil && m.termReply().From != 0 &&
			m.termReply().From != was {
			delete(s.suspects, m)
		}
	}
	leader := s.Leader()
	if leader == nil {
		return
	}
	if len(s.backups) == 0 || s.random.IntN(8) == 0 {
		s.backups = append(s.backups, leader.node.State())
	}
	if s.awaited != 0 && s.checker.newest.Generation >= s.awaited {
		s.bringBack()
	}
}

// hasSoleVoter says whether any member's disk or applied state lists only one voter.
func (s *hardStorm) hasSoleVoter() bool {
	return len(s.checker.members.Voters()) == 1 || s.count(func(m *Member) bool {
		if m.node != nil && m.serving.Leads() {
			// A frozen node must not be told the time, or its clock would go back when it thaws.
			return fewestVoters(m.node.RecoveryInfo(m.node.Time).Log) == 1
		}
		return s.isMember(m) && fewestVoters(m.disk) == 1
	}) > 0
}

func (s *hardStorm) awaitsOperator() bool {
	return s.awaited != 0 || s.promised > s.checker.newest.Generation
}

// mayHarm says whether this member may get an old disk or a second copy, within the assumptions.
func (s *hardStorm) mayHarm(m *Member) bool {
	if s.awaitsOperator() || len(s.list) < 3 || s.hasSoleVoter() {
		return false
	}
	others := s.count(func(other *Member) bool {
		_, suspect := s.suspects[other]
		twin := other.twin()
		return other != m && (suspect || (twin != nil && !twin.barred))
	})
	// A group that has ever had fewer voters has left disks in which two are a majority.
	alwaysFive := !s.changes && !(s.disasters && s.copies) && len(s.checker.members.Intended()) == 5
	return others == 0 || (others == 1 && alwaysFive)
}

func (s *hardStorm) suspect(m *Member) { s.suspects[m] = m.disk.Voter }

func (s *hardStorm) loseDisk(m *Member) {
	if !s.mayHarm(m) {
		return
	}
	m.PutBackDisk(pick(s.World, append(s.snapshots[m.listed().Name], leadership.Log{})...))
	s.suspect(m)
	if s.random.IntN(3) > 0 {
		m.Reboot()
	}
	s.restartLater(m)
}

// stayAway keeps one member silent for long enough to be demoted.
func (s *hardStorm) stayAway(m *Member) {
	if s.now-s.waited > hardStormTime/3 || s.count(func(m *Member) bool { return m.frozen }) > 0 {
		return
	}
	m.Freeze(11*time.Second+s.upTo(5*time.Second), s.random.IntN(2) == 0)
}

func (s *hardStorm) jumpMonotonicClock(m *Member) {
	jump := pick(s.World, 300*time.Millisecond, 8*time.Second, 15*time.Second, 24*time.Hour)
	s.tracef("the monotonic clock of %s jumps by %v", m.name, jump)
	m.missed -= jump
	s.noteIf(m == s.Leader(), leaderClockJumped)
}

// foundEverywhere runs `meridian init` on every member at once, and interrupts the founding.
func (s *hardStorm) foundEverywhere() {
	for _, m := range s.Members {
		s.Init(m)
	}
	for range s.random.IntN(6) {
		s.Run(s.upTo(40*time.Millisecond + 4*s.Latency))
		m := pick(s.World, s.Members...)
		s.snapshot(m)
		s.noteIf(len(s.checker.leaders) == 0 && !m.disk.Empty(), foundingInterrupted)
		pick(s.World, s.crash, s.crash, s.partition, s.loseDisk)(m)
	}
}

// initAgain is careless, and must do no harm while any member has the cluster's log.
func (s *hardStorm) initAgain(m *Member) {
	if !s.awaitsOperator() {
		m.Do(func(n *leadership.Node, t leadership.Time) { _ = n.Found(t, s.Origin) })
	}
}

// shrink goes down to one voter. A removed member is left running, to do what harm it can.
func (s *hardStorm) shrink(m *Member) {
	leader := s.Leader()
	if leader == nil {
		return
	}
	// A second copy of an only voter is a majority by itself.
	if len(leader.node.State().Members.Voters()) <= 2 && !s.scrapTwins() {
		return
	}
	s.tracef("remove %s", m.name)
	leader.Do(func(n *leadership.Node, t leadership.Time) { _ = n.RemoveMember(t, 0, m.name[:1]) })
}

// grow takes a removed member back with whatever disk it has, or adds a new one.
func (s *hardStorm) grow(m *Member) {
	leader := s.Leader()
	if leader == nil {
		return
	}
	if s.isMember(m) {
		if len(s.Members) == leadership.MaxMembers || s.random.IntN(2) == 0 {
			return
		}
		m = s.addMember()
		m.peers = append(slices.Clone(s.list), m.listed())
	}
	s.tracef("add %s", m.name)
	listed := m.listed()
	leader.Do(func(n *leadership.Node, t leadership.Time) {
		_ = n.AddMember(t, 0, listed.Name, listed.Addr)
	})
}

// move is a clean move, which loses nothing. The machine that is left behind stays stopped.
func (s *hardStorm) move(m *Member) {
	if !s.mayHarm(m) {
		return
	}
	twin := m.Move()
	m.barred = true
	twin.barred = false
	// A marker from an earlier visit makes even a current disk look old.
	_, suspect := s.suspects[m]
	if suspect || twin.hasMarker {
		s.suspect(twin)
	} else {
		delete(s.suspects, twin)
	}
	s.restartLater(twin)
}

// moveBack returns a member to its earlier machine, on the disk and the marker left there.
func (s *hardStorm) moveBack(m *Member) {
	twin := m.twin()
	if twin == nil || !s.mayHarm(m) {
		return
	}
	m.Kill()
	m.barred = true
	twin.barred = false
	twin.TakeAddress()
	s.suspect(twin)
	listed, _ := s.checker.members.Find(m.listed().ID())
	trusted := twin.disk.DiskState(twin.marker, twin.hasMarker) == leadership.Verified
	s.noteIf(trusted && twin.disk.Voter != listed.Voter, movedBackWithReplacedID)
	s.restartLater(twin)
}

// clone starts a copy beside the original, which runs on or is frozen for a while. The copy gets
// the address, or else can only call out.
func (s *hardStorm) clone(m *Member) {
	if !s.mayHarm(m) {
		return
	}
	if s.random.IntN(2) == 0 {
		m.Freeze(s.upTo(4*time.Second), s.random.IntN(2) == 0)
	}
	twin := m.Clone()
	twin.barred = false
	s.suspect(m)
	s.suspect(twin)
	if s.random.IntN(4) > 0 {
		twin.TakeAddress()
	}
	twin.Start()
	s.after(s.upTo(10*time.Second), func() { s.stopDisplaced(m) })
}

func (s *hardStorm) swapAddress(m *Member) {
	twin := m.twin()
	if twin != nil && !twin.barred {
		twin.TakeAddress()
		s.suspect(twin)
		twin.Start()
	}
}

// stopDisplaced stops whichever of a member's two machines does not have the address.
func (s *hardStorm) stopDisplaced(m *Member) {
	if slices.Contains(s.Members, m) {
		m = m.twin()
	}
	if m != nil {
		m.Kill()
		m.barred = true
	}
}

// scrapTwins destroys the displaced machines, unless one of them runs.
func (s *hardStorm) scrapTwins() bool {
	if slices.ContainsFunc(s.displaced, func(m *Member) bool { return !m.barred }) {
		return false
	}
	s.displaced = nil
	return true
}

// bar stops a machine for good, as far as the generations before this one are concerned.
func (s *hardStorm) bar(m *Member, generation uint64) {
	m.Kill()
	m.barred = true
	s.awaited = max(s.awaited, generation)
}

// bringBack starts the barred members. One may keep its disk, if that cannot revive the old group.
func (s *hardStorm) bringBack() {
	s.awaited = 0
	mayKeep := len(s.suspects) == 0
	for _, m := range s.Members {
		if !m.barred {
			continue
		}
		m.barred = false
		if s.isMember(m) {
			m.peers = s.list // Empty members whose lists differ stop one another.
		}
		older := max(m.disk.Base.Generation, m.disk.Promised) < s.checker.newest.Generation
		if mayKeep && older && fewestVoters(m.disk) >= 3 {
			mayKeep = false
			s.note(oldGenerationReturned)
		} else {
			m.PutBackDisk(leadership.Log{})
		}
		s.suspect(m)
		s.restartLater(m)
	}
}

// disaster loses a majority of the members, or all of them.
func (s *hardStorm) disaster(survivor *Member) {
	if s.awaitsOperator() || len(s.backups) == 0 || s.random.IntN(2) == 0 {
		return
	}
	s.tracef("disaster")
	all := s.random.IntN(3) == 0
	for _, m := range s.Members {
		if all || (m != survivor && s.random.IntN(3) > 0) {
			s.bar(m, s.checker.newest.Generation+1)
		}
	}
	if all {
		s.restoreBackup()
		return
	}
	s.after(500*time.Millisecond+s.lasting(), func() { s.recoverAnywhere(survivor) })
}

// restoreBackup empties every disk, and restores a backup on one member or on several.
func (s *hardStorm) restoreBackup() {
	s.dropTwins()
	for _, m := range s.Members {
		s.bar(m, s.checker.newest.Generation+1)
		m.PutBackDisk(leadership.Log{})
		s.suspect(m)
	}
	s.Run(2 * time.Second) // It takes an operator at least this long.
	backup := pick(s.World, s.backups...)
	restored := 0
	for _, m := range s.Members {
		if s.isMember(m) {
			m.peers = s.list
		}
		if s.isMember(m) && (restored == 0 || s.random.IntN(2) == 0) {
			s.restore(m, backup)
			restored++
		}
	}
	s.waited += s.outwait()
	s.noteIf(restored == 1, restoredOnOne)
	s.noteIf(restored > 1, restoredOnSeveral)
	for _, m := range s.Members {
		m.barred = false
		if s.isMember(m) {
			s.restartLater(m)
		}
	}
}

func (s *hardStorm) dropTwins() {
	for _, m := range s.displaced {
		s.stopDisplaced(m)
	}
	s.scrapTwins()
}

// recoverAnywhere runs `meridian recover` on this member, needed or not, and perhaps on the others
// at about the same time.
func (s *hardStorm) recoverAnywhere(m *Member) {
	if s.calm || len(s.checker.leaders) == 0 {
		return
	}
	s.recoverAt(m)
	if s.random.IntN(2) == 0 {
		return
	}
	spread := pick(s.World, time.Millisecond, 30*time.Millisecond, 300*time.Millisecond)
	for _, other := range s.Members {
		if other != m {
			s.after(s.upTo(spread), func() { s.recoverAt(other) })
		}
	}
}

func (s *hardStorm) recoverAt(m *Member) {
	if m.node == nil || !slices.Contains(s.Members, m) {
		return
	}
	onPromise := func(survey recovery.Survey, plan recovery.Plan) {
		s.promised = max(s.promised, plan.Generation)
		s.dropTwins()
		for _, other := range s.Members {
			if survey.Members[other.listed().Addr] == nil {
				s.bar(other, plan.Generation) // The plan tells the operator to make sure of this.
			}
		}
		if !s.calm && s.random.IntN(3) == 0 {
			s.note(recoveryInterrupted)
			interrupt := pick(s.World, s.crash, s.partition, s.freeze, s.hangDisk)
			victim := pick(s.World, m, pick(s.World, s.Members...))
			s.after(s.upTo(10*time.Millisecond+10*s.Latency), func() { interrupt(victim) })
		}
	}
	onWait := func(wait time.Duration) {
		if s.random.IntN(3) == 0 {
			// This fault comes within a few round trips of the generation's beginning.
			fault := pick(s.World, s.crash, s.partition, s.freeze, s.hangDisk, s.recoverAnywhere)
			victim := pick(s.World, m, pick(s.World, s.Members...))
			span := 20*time.Millisecond + 20*s.Latency
			s.after(wait-span/4+s.upTo(span), func() {
				if !s.calm {
					fault(victim)
				}
			})
		}
	}
	onEnd := func(err error) {
		s.noteIf(err == nil, recovered)
		if err == nil && !s.calm && s.random.IntN(3) == 0 {
			// The group has one voter for a few round trips once the others run.
			s.after(s.upTo(20*time.Millisecond+20*s.Latency), func() { s.powerCut(m) })
		}
		s.noteIf(errors.Is(err, leadership.ErrOvertaken), recoveryOvertaken)
	}
	recoveryRun{asked: m, onPromise: onPromise, onWait: onWait, onEnd: onEnd}.begin()
}

// finish ends the faults, and requires service and a vote for every member.
func (s *hardStorm) finish() {
	s.tracef("the faults end")
	s.calm = true
	s.Loss = 0
	s.dropTwins()
	s.runBesidesWaits(time.Second) // The last recoveries set off their interruptions.
	if s.settles() {
		return
	}
	if !s.awaitsOperator() && !s.hasSoleVoter() && !s.stoppedWithFewVoters() {
		s.giveUp("the group did not come back by itself")
		return
	}
	s.noteIf(s.statusSays("meridian recover"), statusAdvisedRecovery)
	promised := s.promised
	for _, m := range s.Members {
		if s.Leader() == nil {
			s.recoverAt(m)
			s.runBesidesWaits(time.Second)
		}
	}
	if s.promised == promised && len(s.backups) > 0 {
		s.restoreBackup() // No survivor has a log that lists a survivor.
	}
	if !s.settles() {
		s.giveUp("the group did not come back after the operator's command")
	}
}

func (s *hardStorm) statusSays(words string) bool {
	return s.count(func(m *Member) bool { return strings.Contains(m.Status().Waiting, words) }) > 0
}

// settles starts every member that may start, with the right --peers, and reports whether all of
// them come to vote in a group that serves.
func (s *hardStorm) settles() bool {
	s.Heal()
	s.RunUntil(hardStormTime, func() bool {
		return s.count(func(m *Member) bool { return m.frozen }) == 0
	})
	for end := s.now + recoveryTime; s.now < end; s.Run(250 * time.Millisecond) {
		s.tidy()
		for _, m := range s.Members {
			s.repairMachine(m)
		}
		lagging := s.count(func(m *Member) bool {
			listed, member := s.checker.members.Find(m.listed().ID())
			voting := m.node != nil && !listed.Learner &&
				m.termReply().From == listed.Voter
			return member && !m.barred && !voting
		})
		if lagging == 0 && s.Leader() != nil && s.Serves(time.Second) && s.awaited == 0 {
			return true
		}
	}
	// The old group may have survived a disaster, and then its lost members were never needed.
	return s.awaited != 0 && s.Serves(time.Second)
}

func (s *hardStorm) repairMachine(m *Member) {
	m.hung = false
	m.DiskTime = time.Millisecond
	if s.isMember(m) {
		m.peers = s.list
		if m.node != nil && s.startedWith[process{m.name, m.life}] != s.list.String() {
			m.Kill()
		}
	}
	// A member whose addition may be uncommitted is needed too, as the others' status says.
	awaited := s.count(func(other *Member) bool {
		return slices.Contains(other.Status().WaitingFor, m.listed().Name)
	})
	if s.isMember(m) || awaited > 0 {
		m.Start()
		m.dismissed = m.dismissed || !s.isMember(m)
	}
}

func (s *hardStorm) giveUp(why string) {
	for _, m := range s.Members {
		status := m.Status()
		s.tracef("%s: barred %v, %s in %d.%d, leader %q, waiting %q; its disk lists %+v", m.name,
			m.barred, status.DiskState, status.Generation, status.Term, status.Leader,
			status.Waiting, []leadership.Member(m.disk.Last().Members))
	}
	s.violatef("%s", why)
}
