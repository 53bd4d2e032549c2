package groupsim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func (s scene) mustWaitForRecovery(m *Member) {
	s.t.Helper()
	status := m.Status()
	if s.Violations() == nil &&
		(!status.NeedsRecovery || !strings.Contains(status.Waiting, "`meridian recover`")) {
		s.t.Fatalf("%s does not ask for a recovery: %+v", m.name, status)
	}
}

// The disk of a group of one is copied to a second machine, and both run. The copy sees a reboot.
func TestTwoCopiesOfAnOnlyVoterDoNotBothLead(t *testing.T) {
	playAtEachLevel(t, 1, func(s scene) {
		twin := s.Members[0].Clone()
		s.reserve()
		twin.Start()
		s.Run(5 * time.Second)
		s.mustWaitForRecovery(twin)
	})
}

// The founder had been restarted with all three in --peers, and is now given its first list again.
func TestAFounderWithItsOldDiskAndItsOldPeersLeadsNoSecondGroup(t *testing.T) {
	playAtEachLevel(t, 1, func(s scene) {
		a, old := s.growFromOne()
		s.Isolate(a)
		s.rollBack(a, old)
		s.Run(3 * time.Second)
		s.mustWaitForRecovery(a)
		s.Heal()
		s.mustAllVoteIn(1)
	})
}

func TestOneOrTwoMembersComeBackFromAPowerCutByARecovery(t *testing.T) {
	for _, size := range []int{1, 2} {
		play(t, size, func(s scene) {
			a := s.Members[0]
			s.reserve()
			a.Kill()
			a.Start()
			s.mustServe(time.Second)
			s.powerCut(s.Members...)
			s.mustNotServe()
			s.mustWaitForRecovery(a)
			s.runRecover(a)
			s.mustServe(time.Second)
			s.mustAllVoteIn(a.Status().Generation)
		})
	}
}

// growToFive adds two members to three, of which one may have lost its vote. Nobody is restarted.
func (s scene) growToFive(leader *Member) {
	for range 2 {
		s.AddMember(leader)
		s.Run(time.Second)
	}
}

// The disks of a and b are from when c had lost its vote, and the group has since grown to five.
func TestTwoFoundersOnDisksThatListTwoVotersLeadNoSecondGroup(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		oldA := s.demote(a, c)
		oldB := b.SaveDisk()
		s.Run(time.Second)
		s.growToFive(a)
		s.mustAllVoteIn(1)
		s.reserve()
		s.Isolate(a, b)
		s.rollBack(a, oldA)
		s.rollBack(b, oldB)
		s.Run(5 * time.Second)
	})
}

// Founder c is cut off throughout. If the group came to have five voters, the other two could be
// put back, and regroup with c beside a true group that has since replaced it.
func TestTheFifthVoteWaitsUntilEveryMemberKnowsOfTheGrowth(t *testing.T) {
	play(t, 3, func(s scene) {
		a, _, c := s.three()
		c.HangDisk(true)
		s.growToFive(a)
		for _, m := range a.Status().Members {
			if m.Learner != (m.Name == "e") || m.DelaysVote != (m.Name == "c") {
				t.Fatalf("c has not stored the growth, and the leader says %+v", m)
			}
		}
		c.HangDisk(false)
		s.mustAllVoteIn(1)
	})
}

func TestEitherOfTwoVotersMayRebootAndBothMayOnceTheThirdIsBack(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		c.Kill()
		s.Run(12 * time.Second)
		for _, m := range []*Member{a, b, b, a} {
			s.powerCut(m)
			s.Run(100 * time.Millisecond)
			s.mustServe(time.Second)
			s.reserve()
		}
		s.powerCut(a, b)
		s.mustNotServe()
		if why := a.Status().Waiting; !strings.Contains(why, "start c, or") {
			t.Fatalf("a does not say what to do: %s", why)
		}
		s.powerCut(c)
		s.mustServe(time.Second)
		s.mustAllVoteIn(1)
	})
}

// stop is SIGTERM: the member retires, and stays for at most 2 s. It returns how long that took.
func (s scene) stop(m *Member) time.Duration {
	began := s.Now()
	m.Do(func(n *leadership.Node, now leadership.Time) { n.Retire(now) })
	s.RunUntil(2*time.Second, func() bool {
		status := m.Status()
		return !status.StaysToHelp && status.Leader != "" && status.Leader != status.Name
	})
	m.Crash()
	return s.Now() - began
}

func TestAMemberRebootsCleanlyJustAfterAnotherHasDied(t *testing.T) {
	for _, after := range []time.Duration{400 * time.Millisecond, 3 * time.Second} {
		for _, leads := range []bool{false, true} {
			play(t, 3, func(s scene) {
				a, b, c := s.three()
				if leads {
					b = a
				}
				c.Kill()
				s.Run(after)
				s.stop(b)
				s.powerCut(b)
				s.Run(100 * time.Millisecond)
				s.mustServe(time.Second)
			})
		}
	}
}

func TestAMemberThatHasStoppedCleanlyKeepsItsVoteForFiveMinutes(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		if took := s.stop(c); took > 10*time.Millisecond {
			t.Fatalf("it has stayed for %v in a healthy group", took)
		}
		s.Run(15 * time.Second)
		a.Kill()
		c.Start()
		s.mustServe(time.Second)

		a.Start()
		s.mustAllVoteIn(1)
		s.stop(c)
		s.Quiet = true
		s.Run(5*time.Minute + 5*time.Second)
		s.Quiet = false
		s.powerCut(b)
		s.Run(100 * time.Millisecond)
		s.mustServe(time.Second)
	})
}

// The first has been away for too long to count on, when the second stops to reboot.
func TestAMemberRebootsCleanlyWhileAnotherIsStopped(t *testing.T) {
	play(t, 3, func(s scene) {
		_, b, c := s.three()
		s.stop(c)
		s.Run(15 * time.Second)
		s.stop(b)
		s.powerCut(b)
		s.Run(100 * time.Millisecond)
		s.mustServe(time.Second)
	})
}

// A rolling restart that does not wait must not cost the first member its vote.
func TestTwoMembersThatStopInQuickSuccessionBothKeepTheirVotes(t *testing.T) {
	play(t, 3, func(s scene) {
		_, b, c := s.three()
		s.stop(c)
		s.Run(3 * time.Second)
		s.stop(b)
		c.Start()
		s.mustServe(time.Second)
	})
}

// Founder c is cut off, and removed, and never hears of either that or the growth. Only the --peers
// of the other two, which the fifth vote has waited for, shows that they and c are not the group.
func TestTwoOldDisksBesideARemovedFounderAskEveryoneInPeers(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		oldA := a.SaveDisk()
		oldB := b.SaveDisk()
		s.Isolate(c)
		s.loses = func(from, to *Member, _ leadership.Message) bool { return from == c || to == c }
		s.remove(a, c)
		s.Run(time.Second)
		for range 3 {
			s.AddMember(a)
			s.Run(time.Second)
		}
		s.restartWithAllPeers(a, b)
		if s.voters() != 5 {
			t.Fatalf("the group has not grown: %+v", s.Leader().Status())
		}
		s.reserve()
		s.loses = nil
		s.Heal()
		s.Isolate(a, b, c)
		s.rollBack(a, oldA)
		s.rollBack(b, oldB)
		s.Run(5 * time.Second)
	})
}
