package groupsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// A group of four has lost d, and the operator removes it. The leader commits that and dies before
// its followers learn of the commit. They are two of the three members, have verified disks and
// reach each other, so P8 promises timestamps. The test asks for less: that they serve, or that
// `meridian recover` can make them. In the control they learn of the commit first.
func TestTwoOfThreeServeAfterTheLeaderDiesWhileRemovingADeadVoter(t *testing.T) {
	for name, told := range map[string]bool{"control": true, "the commit is not told": false} {
		t.Run(name, func(t *testing.T) {
			play(t, 4, func(s scene) {
				a, b, _ := s.three()
				d := s.Members[3]
				d.Kill()
				s.Run(time.Second)
				s.loses = func(from, _ *Member, _ leadership.Message) bool {
					return !told && from == a && !countsBy(a, 4)
				}
				s.remove(a, d)
				if !s.RunUntil(time.Second, func() bool { return countsBy(a, 3) }) {
					t.Fatal("the removal was not committed")
				}
				if told {
					s.Run(100 * time.Millisecond)
				}
				a.Kill()
				if s.Serves(5 * time.Minute) {
					return
				}
				var refusal error
				lead := s.leadOfKeptTime()
				recoveryRun{asked: b, onEnd: func(err error) {
					refusal = err
					s.checker.margin = lead
					s.checker.marginAt = s.now
				}}.begin()
				if !s.Serves(time.Minute) {
					t.Fatalf("no timestamp for 5 minutes, although two of the three members run "+
						"with verified disks, and `meridian recover` is refused: %v", refusal)
				}
			})
		})
	}
}

// leadOfKeptTime is how far the time that any member keeps has drifted ahead. A plan believes it.
func (s scene) leadOfKeptTime() (lead time.Duration) {
	for _, m := range s.Members {
		m.Do(func(n *leadership.Node, t leadership.Time) {
			kept := time.Duration(n.RecoveryInfo(t).ClockMillis-beginMillis) * time.Millisecond
			lead = max(lead, kept-s.now)
		})
	}
	return lead
}

// Once the operator has been told that d is removed, the group is one of three, and must survive
// the loss of its leader without help. Here the followers learn of the commit late.
func TestARemovalIsNotConfirmedUntilTheRestCanElectWithoutTheLeader(t *testing.T) {
	const commandID = 1
	play(t, 4, func(s scene) {
		a, _, _ := s.three()
		s.reserve() // The checker takes a command's ID for the IDs that it reserves.
		d := s.Members[3]
		d.Kill()
		s.Run(time.Second)
		confirmed := false
		s.watch = func(_ *Member, ready leadership.Ready) {
			confirmed = confirmed || slices.Contains(ready.Applied, commandID)
		}
		lateUntil := s.Now() + 50*time.Millisecond
		s.loses = func(from, _ *Member, _ leadership.Message) bool {
			return from == a && !countsBy(a, 4) && s.Now() < lateUntil
		}
		a.Do(func(n *leadership.Node, now leadership.Time) {
			if err := n.RemoveMember(now, commandID, d.name); err != nil {
				t.Fatal(err)
			}
		})
		if !s.RunUntil(time.Second, func() bool { return confirmed }) {
			t.Fatal("the removal was not confirmed")
		}
		a.Kill()
		s.mustServe(time.Second)
	})
}

// A repeated `member remove` goes by the leader's status. The first try was interrupted, or its
// leader restarted, while the followers had yet to learn of the commit.
func TestTheStatusShowsNoRemovalAsDoneUntilTheRestCanElectWithoutTheLeader(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		play(t, 4, func(s scene) {
			a, _, _ := s.three()
			s.reserve() // The checker takes a command's ID for the IDs that it reserves.
			d := s.Members[3]
			d.Kill()
			s.Run(time.Second)
			lateUntil := s.Now() + 50*time.Millisecond
			s.loses = func(from, _ *Member, _ leadership.Message) bool {
				return from == a && !countsBy(a, 4) && s.Now() < lateUntil
			}
			a.Do(func(n *leadership.Node, now leadership.Time) {
				if err := n.RemoveMember(now, 1, d.name); err != nil {
					t.Fatal(err)
				}
			})
			s.RunUntil(time.Second, func() bool { return countsBy(a, 3) })
			if restarts {
				a.Kill()
				a.Start()
			}
			if !s.RunUntil(2*time.Second, func() bool {
				leader := s.Leader()
				return leader != nil && countsBy(leader, 3) && !leader.Status().ChangeUnconfirmed
			}) {
				t.Fatal("the removal is never shown as done")
			}
			s.Leader().Kill()
			s.mustServe(time.Second)
		})
	}
}

// A group of four has a fifth member that has yet to vote. The leader has begun to replace the
// voter ID of d when it restarts, and a second voter reboots. The two that are verified are a
// majority of the last list, but not of the one by which they count. The status asks for `meridian
// recover`.
func TestRecoverRunsIfTheVerifiedAreAMajorityOnlyOfAnUncommittedList(t *testing.T) {
	play(t, 4, func(s scene) {
		a, b, c := s.three()
		d := s.Members[3]
		added := s.AddMember(a)
		added.barred = true
		s.Run(time.Second)
		c.HangDisk(true)
		s.powerCut(d)
		s.Run(100 * time.Millisecond)
		s.powerCut(c)
		c.HangDisk(false)
		a.Kill()
		a.Start()
		added.barred = false
		added.Start()
		s.Run(2 * time.Second)
		if why := d.Status().Waiting; !strings.Contains(why, "it had 3 voters among 5 members") {
			t.Fatalf("d does not ask for a recovery: %q", why)
		}
		s.runRecover(b)
		s.mustServe(2 * time.Second)
	})
}
