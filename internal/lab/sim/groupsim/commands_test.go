package groupsim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/recovery"
)

// These scenarios run `meridian init` and `meridian recover` at the worst moments.

func (s scene) runRecover(m *Member) {
	s.t.Helper()
	outcome := errors.New("the recovery did not end")
	recoveryRun{asked: m, onEnd: func(err error) { outcome = err }}.begin()
	s.RunUntil(time.Second, func() bool { return outcome == nil || s.now < s.waitEnds })
	s.outwait()
	if outcome != nil {
		s.t.Fatal(outcome)
	}
}

// Two survivors are asked at once. They answer each other's surveys, but their own link is down.
func TestOfTwoRecoveriesAtOnceAtMostOneServes(t *testing.T) {
	for seed := range uint64(60) {
		s := scene{New(seed, 5), t}
		s.mustServe(time.Second)
		s.Run(200 * time.Millisecond)
		for _, m := range s.Members[2:] {
			m.Kill()
		}
		asked := s.Members[:2]
		s.powerCut(s.Members[1])
		s.Run(time.Second)
		s.loses = func(from, to *Member, _ leadership.Message) bool {
			return slices.Contains(asked, from) && slices.Contains(asked, to)
		}
		for _, m := range asked {
			s.after(s.upTo(10*time.Millisecond), recoveryRun{asked: m}.begin)
		}
		s.runBesidesWaits(2 * time.Second)
		if s.Violations() != nil {
			t.Fatalf("seed %d: %v", seed, s.Violations())
		}
	}
}

// Two members with empty directories are asked to recover from the log of the third. Both survey
// before either promises, and the one with the lower generation gets as far as saving its log.
func TestEmptyMembersThatRecoverAtOnceWaitForEachOther(t *testing.T) {
	play(t, 3, func(s scene) {
		first, second, _ := s.three()
		s.rollBack(first, leadership.Log{})
		s.rollBack(second, leadership.Log{})
		s.Run(time.Second)
		first.HangDisk(true)
		s.loses = func(from, to *Member, _ leadership.Message) bool {
			return from == first && to == second
		}
		s.survey(second, recovery.Survey{}, func(survey recovery.Survey) {
			survey.Nonce = 2
			s.after(300*time.Millisecond, func() {
				s.loses = func(_, to *Member, _ leadership.Message) bool { return to == first }
				recoveryRun{asked: second}.promise(survey)
			})
		})
		s.survey(first, recovery.Survey{}, func(survey recovery.Survey) {
			survey.Nonce = 1
			s.after(20*time.Millisecond, func() { recoveryRun{asked: first}.promise(survey) })
		})
		s.runBesidesWaits(time.Second)
		first.HangDisk(false)
		s.runBesidesWaits(2 * time.Second)
	})
}

// a has been demoted, so b and c would be a whole group if b forgot its promise.
func TestAPromiseOutlastsARestart(t *testing.T) {
	for _, diskHangs := range []bool{false, true} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			a.Reboot()
			s.Run(12 * time.Second)
			c.Kill()
			a.Start()
			s.Run(time.Second)
			b.HangDisk(diskHangs)
			s.loseAdmissionsTo(b)
			recoveryRun{asked: a}.begin()
			s.runBesidesWaits(time.Second)
			s.Isolate(a)
			b.Kill()
			b.HangDisk(false)
			s.Run(10 * time.Millisecond)
			s.loses = nil
			b.Start()
			c.Start()
			s.Run(3 * time.Second)
		})
	}
}

func TestAMemberThatHasPromisedALaterGenerationBeginsNoEarlierOne(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		b.Kill()
		c.Kill()
		s.Run(time.Second)
		earlier := s.successor(a)
		a.Do(func(n *leadership.Node, now leadership.Time) {
			err := n.Promise(now, earlier.Cluster, 1, earlier.Generation+1, nil)
			if err != nil {
				t.Fatal(err)
			}
			if n.Promise(now, earlier.Cluster, 1, earlier.Generation, nil) == nil {
				t.Fatal("it went back on its promise")
			}
			if n.Recover(now, earlier, 0) == nil {
				t.Fatal("it began the earlier generation")
			}
		})
	})
}

// The member that is away may have the cluster's only log.
func TestInitWritesNothingWhileAMemberIsAway(t *testing.T) {
	s := scene{New(1, 3), t}
	s.Members[2].Kill()
	s.Run(time.Second)
	if !s.Members[0].disk.Empty() {
		t.Fatal("a founding has begun")
	}
}

func TestAFoundingSurvivesAHungDiskAndAnotherThatIsLost(t *testing.T) {
	s := scene{New(1, 3), t}
	a := s.Members[0]
	b := s.Members[1]
	c := s.Members[2]
	c.HangDisk(true)
	s.Run(time.Second)
	s.powerCut(a) // So it asks c again, which is saving the founding log by now.
	s.Run(time.Second)
	b.PutBackDisk(leadership.Log{})
	s.powerCut(b, c)
	s.mustAllVoteIn(1)
}

// c comes back on a disk with a founding that lost, and stops again in the middle of a regrouping.
func TestAFoundingThatLostNeverBecomesACluster(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		rival := leadership.State{Cluster: 2, Generation: 1, Members: c.peers}
		c.PutBackDisk(leadership.Founding(rival))
		s.loseAdmissionsTo(c)
		s.powerCut(a, b, c)
		s.mustServe(time.Second)
		s.loses = nil
		s.powerCut(c)
		s.mustAllVoteIn(1)
	})
}
