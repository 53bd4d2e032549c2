package groupsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/version"
)

// Time is simulated here, so these tests may say how long things take.

type scene struct {
	*World
	t *testing.T
}

// play runs a scenario on several seeds, each from a group that has settled.
func play(t *testing.T, size int, scenario func(s scene)) {
	playAtLevel(t, size, version.MaxFormatLevel, scenario)
}

// playAtEachLevel is for a promise that holds both before and after an upgrade is finalized.
func playAtEachLevel(t *testing.T, size int, scenario func(s scene)) {
	playAtLevel(t, size, 1, scenario)
	play(t, size, scenario)
}

func playAtLevel(t *testing.T, size, level int, scenario func(s scene)) {
	for seed := range uint64(5) {
		s := scene{NewAtLevel(seed, size, level), t}
		s.mustServe(time.Second)
		s.Run(6 * time.Second)
		scenario(s)
		if v := s.Violations(); v != nil {
			t.Fatalf("seed %d: %s", seed, strings.Join(v, "\n"))
		}
	}
}

// excuse forgets the promises that a fault beyond their assumptions has broken so far, so that a
// test can show that the harm ends. The scenario goes on for long enough to be judged.
func (s scene) excuse(fault string) {
	s.t.Helper()
	s.t.Logf("%s has broken these promises: %v", fault, s.Violations())
	s.checker.violations = nil
	s.Run(3 * time.Second)
}

func (s scene) mustServe(within time.Duration) {
	s.t.Helper()
	if !s.Serves(within + 2*meanGap) {
		s.t.Fatalf("at %v, no answer within %v", s.Now(), within)
	}
}

// mustLead waits for Raft's leader, since timestamps can be back before there is one.
func (s scene) mustLead(within time.Duration) {
	s.t.Helper()
	if !s.RunUntil(within, func() bool { return s.Leader() != nil && !s.Leader().frozen }) {
		s.t.Fatalf("at %v, no leader within %v", s.Now(), within)
	}
}

func (s scene) mustNotServe() {
	s.t.Helper()
	s.Run(time.Second)
	before := s.Answers()
	s.Run(10 * time.Second)
	if s.Answers() != before {
		s.t.Fatalf("at %v, a frontend answers", s.Now())
	}
}

// keepsServing also fails if the term changes.
func (s scene) keepsServing(d time.Duration, meanwhile func()) {
	s.t.Helper()
	before := s.checker.newest
	for end := s.Now() + d; s.Now() < end; {
		meanwhile()
		s.mustServe(10*s.Latency + 60*time.Millisecond)
	}
	if s.checker.newest != before {
		s.t.Fatalf("a needless election: term %d became %d", before.Term, s.checker.newest.Term)
	}
}

func (s scene) followers() []*Member {
	leader := s.Leader()
	return slices.DeleteFunc(slices.Clone(s.Members), func(m *Member) bool { return m == leader })
}

func (s scene) handOver(to *Member) {
	s.t.Helper()
	s.Leader().Do(func(n *leadership.Node, t leadership.Time) {
		if err := n.Handover(t, to.name); err != nil {
			s.t.Fatal(err)
		}
	})
	if !s.RunUntil(20*time.Millisecond, func() bool { return s.Leader() == to }) {
		s.t.Fatalf("%s did not take over", to.name)
	}
}

// runAhead takes 100 ms, and puts timestamps 3 s ahead, as a handover does without the lease. The
// followers within reach restart together, so that no majority knows its bounds.
func (s scene) runAhead() {
	s.t.Helper()
	leader := s.Leader()
	for _, m := range s.followers() {
		if !s.cuts[[2]*host{&leader.host, &m.host}] {
			m.Kill()
			m.Start()
		}
	}
	s.Run(100 * time.Millisecond)
	if leader.Status().FormatLevel > 1 && s.Drift() < 2*time.Second {
		s.t.Fatalf("timestamps are only %v ahead", s.Drift())
	}
}

// letOnlyStand loses the other members' requests for pre-votes.
func (s scene) letOnlyStand(m *Member) {
	s.loses = func(from, _ *Member, message leadership.Message) bool {
		return from != m && message.Raft.GetType() == pb.MsgPreVote
	}
}

func (s scene) onTime() {
	s.t.Helper()
	if s.Drift().Abs() > maxDrift {
		s.t.Fatalf("timestamps are %v from the true time", s.Drift())
	}
}

// tikv/pd 4884 and 8836.
func TestTimeDoesNotFallBackWhenAMemberLeadsLosesAndLeadsAgain(t *testing.T) {
	play(t, 3, func(s scene) {
		first := s.Leader()
		second := s.followers()[0]
		for range 5 {
			s.handOver(second)
			s.mustServe(10 * time.Millisecond)
			s.handOver(first)
			s.mustServe(10 * time.Millisecond)
		}
	})
}

// The old leader's own frontend keeps asking it, while its successor serves the others.
func TestALeaderThatWakesWithStoppedClocksIsNotBelieved(t *testing.T) {
	play(t, 3, func(s scene) {
		old := s.Leader()
		s.Isolate(old)
		old.Freeze(time.Second, true)
		s.Run(2 * time.Second)
	})
}

// tikv/pd 9157 and 11086.
func TestADeposedLeaderCannotSaveItsCeilingOrTouchTheNextTerm(t *testing.T) {
	play(t, 3, func(s scene) {
		old := s.Leader()
		oldTerm := s.checker.newest.Term
		old.Freeze(5*time.Second, true)
		s.Run(4 * time.Second)
		s.Isolate(old)
		s.Run(1100 * time.Millisecond)
		s.Heal()
		s.Run(time.Second)
		s.handOver(old)
		old.Do(func(n *leadership.Node, now leadership.Time) {
			if n.Propose(now, oldTerm, 1, 1, nil) == nil {
				t.Error("a task of the old term wrote to the log")
			}
		})
		s.mustServe(10 * time.Millisecond)
	})
}

// tikv/pd 940 and 6768.
func TestAWallClockFarOffNeitherPoisonsTheCeilingNorStallsIt(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour, century, -century} {
		play(t, 3, func(s scene) {
			liar := s.followers()[0]
			liar.WallOffset = step
			s.handOver(liar)
			s.keepsServing(10*time.Second, s.onTime)
			for _, m := range s.followers() { // Now the liar is half of what is left.
				m.Crash()
				s.keepsServing(12*time.Second, s.onTime)
				m.Start()
				s.Run(time.Second)
			}
			for _, m := range s.Members {
				m.Reboot()
				m.Start()
			}
			s.mustServe(time.Second)
			s.onTime()
		})
	}
}

func TestClocksThatWereWrongOneAfterAnotherAreNoMajority(t *testing.T) {
	play(t, 3, func(s scene) {
		for _, m := range s.Members {
			m.Kill()
			m.Start()
		}
		b := s.Members[1]
		c := s.Members[2]
		b.WallOffset = time.Hour
		s.Run(100 * time.Millisecond)
		b.Freeze(time.Second, false)
		b.WallOffset = 0
		c.WallOffset = time.Hour
		s.mustServe(time.Second)
		s.onTime()
	})
}

func TestANewMemberIsNotTurnedAwayByALeaderWhoseDiskLags(t *testing.T) {
	play(t, 3, func(s scene) {
		leader := s.Leader()
		for _, m := range s.followers() {
			m.DiskTime = 900 * time.Millisecond // So that the leader does not give way.
		}
		s.Run(2 * time.Second)
		for _, m := range s.followers() {
			m.DiskTime = time.Millisecond
		}
		s.Run(time.Second)
		leader.HangDisk(true)
		added := s.AddMember(leader)
		s.Run(2 * time.Second)
		leader.HangDisk(false)
		s.Run(2 * time.Second)
		if added.Status().DiskState != leadership.Verified {
			t.Fatal("it has not joined")
		}
	})
}

func TestAStepOfEveryWallClockIsDoubted(t *testing.T) {
	play(t, 1, func(s scene) {
		s.Members[0].WallOffset = time.Hour
		s.keepsServing(time.Minute, s.onTime)
		s.Members[0].WallOffset = century
		s.Members[0].Kill()
		s.Members[0].Start()
		s.mustServe(time.Second)
		s.onTime()
	})
}

func TestAHundredFailoversLeaveTimeWhereItWas(t *testing.T) {
	play(t, 3, func(s scene) {
		for range 100 {
			old := s.Leader()
			old.Crash()
			s.RunUntil(time.Second, func() bool { return s.Leader() != nil })
			old.Start()
			s.Run(5 * time.Millisecond)
		}
		s.mustServe(time.Second)
		s.onTime()
	})
}

// tikv/pd 10671 and 8204.
func TestALeaderWhoseDiskHangsGivesWayWithoutAStall(t *testing.T) {
	play(t, 3, func(s scene) {
		sick := s.Leader()
		sick.HangDisk(true)
		for end := s.Now() + time.Second; s.Now() < end; {
			s.mustServe(20 * time.Millisecond)
		}
		if s.Leader() == sick {
			t.Fatal("it still leads")
		}
	})
}

func TestALeaderWhoseDiskHangsLosesItsMandateEvenWithNoSuccessor(t *testing.T) {
	play(t, 1, func(s scene) {
		s.Leader().HangDisk(true)
		s.Run(3 * time.Second)
		s.mustNotServe()
		s.Members[0].HangDisk(false)
		s.mustServe(time.Second)
	})
}

func TestSlowOrHungFollowerDisksDoNotSlowATimestamp(t *testing.T) {
	playAtEachLevel(t, 3, func(s scene) {
		for _, m := range s.followers() {
			m.DiskTime = time.Second
		}
		s.keepsServing(10*time.Second, func() {})
		for _, m := range s.followers() {
			m.HangDisk(true)
		}
		s.keepsServing(10*time.Second, func() {})
	})
}

// tikv/pd 7251.
func TestASlowMemberIsNotElected(t *testing.T) {
	play(t, 5, func(s scene) {
		slow := s.Members[0]
		slow.DiskTime = 900 * time.Millisecond
		s.Run(3 * time.Second)
		for range 10 {
			old := s.Leader()
			if old == slow {
				t.Fatal("the slow member leads")
			}
			old.Crash()
			s.mustServe(50 * time.Millisecond)
			old.Start()
			s.Run(time.Second)
		}
	})
}

func TestAFlappingMemberDisturbsNothing(t *testing.T) {
	play(t, 3, func(s scene) {
		flapper := s.followers()[0]
		s.keepsServing(20*time.Second, func() {
			pick(s.World, flapper.Crash, flapper.Reboot, flapper.Start, flapper.Start, s.Heal,
				func() { s.Isolate(flapper) },
				func() { flapper.Freeze(300*time.Millisecond, false) }, func() {
					flapper.PutBackDisk(leadership.Log{})
				})()
			s.Run(s.upTo(400 * time.Millisecond))
		})
	})
}

// pingcap/tidb 10643.
func TestACutOffLeaderStopsNamingItselfAndIsReplaced(t *testing.T) {
	for name, cut := range map[string]func(s scene, leader, other *Member){
		"both ways": func(s scene, leader, _ *Member) { s.Isolate(leader) },
		"deaf":      func(s scene, leader, other *Member) { s.Cut(other, leader) },
		"mute":      func(s scene, leader, other *Member) { s.Cut(leader, other) },
	} {
		play(t, 3, func(s scene) {
			old := s.Leader()
			for _, m := range s.followers() {
				cut(s, old, m)
			}
			s.Run(280 * time.Millisecond)
			if s.Leader() == old || s.Leader() == nil || old.Status().Leader == old.name {
				t.Fatalf("%s: it has not been replaced, or names itself", name)
			}
		})
	}
}

// tikv/pd 7955.
func TestTheFirstRequestAfterAHandoverIsAnswered(t *testing.T) {
	play(t, 3, func(s scene) {
		old := s.Leader()
		old.Do((*leadership.Node).Retire)
		if !s.RunUntil(20*time.Millisecond, func() bool {
			return old.Status().Leader != "" && old.Status().Leader != old.name
		}) {
			t.Fatal("the old leader does not name its successor")
		}
		old.Crash()
		s.mustServe(5 * time.Millisecond)
	})
}
